import gc
import weakref

from splittune import load_phone_runtime, train_phone


def test_runtime_of_an_earlier_session_is_freed_before_the_next_is_loaded(harness, tmp_path):
    # A full collection is rare in a process with as many objects as PyTorch has.
    gc.disable()
    try:
        runtime = load_phone_runtime(harness.run.phone_path)
        assert train_phone(runtime, ["see you soon"], tmp_path).is_finished
        reference = weakref.ref(runtime)
        del runtime
        load_phone_runtime(harness.run.phone_path)
        assert reference() is None
    finally:
        gc.enable()
