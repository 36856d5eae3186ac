"""Runs phones in the phone distribution. With `--forbid-jit`, as on iOS, no memory may become executable."""

import ctypes
import errno
import importlib.util
import mmap
import sys

PR_SET_MDWE, PR_MDWE_REFUSE_EXEC_GAIN = 65, 1


def forbid_executable_memory():
    if ctypes.CDLL(None, use_errno=True).prctl(PR_SET_MDWE, PR_MDWE_REFUSE_EXEC_GAIN, 0, 0, 0):
        assert ctypes.get_errno() == errno.EINVAL
        print("Linux before 6.3 has no PR_SET_MDWE, so executable memory stays allowed.", file=sys.stderr)
        return
    try:
        mmap.mmap(-1, mmap.PAGESIZE, prot=mmap.PROT_WRITE | mmap.PROT_EXEC)
    except PermissionError:
        return
    raise AssertionError("executable memory is still allowed")


def main():
    if "--forbid-jit" in sys.argv:
        forbid_executable_memory()
    import splittune

    for name in ("torch", "numba", "llvmlite", "psutil", "safetensors", "transformers", "psycopg", "scipy"):
        assert importlib.util.find_spec(name) is None, name
    splittune.download_phone_package("run/enrolment.json", "package")
    runtime = splittune.load_phone_runtime("package")
    messages = [f"see you at {hour}" for hour in range(100)]
    settings = splittune.build_settings({"phone.role": "evaluate", "phone.max_wait_seconds": 0}).phone
    assert splittune.train_phone(runtime, messages[:8], "evaluating-phone", settings).is_evaluating
    settings = splittune.build_settings({"phone.role": "train", "phone.max_wait_seconds": float("inf")}).phone
    result = splittune.train_phone(
        runtime, messages, "phone-state", settings, observer=splittune.ProgressObserver()
    )
    assert result.acknowledged_step_count == result.planned_step_count > 0, result


if __name__ == "__main__":
    main()
