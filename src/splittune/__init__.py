"""Split federated LoRA fine-tuning. The names below are the public API; see docs/embedding/python-api.md.

They are imported on first use, so that importing the package does not import torch.
"""

# torch imports it, which fails on a thread that outlives the main thread unless it is loaded already.
import concurrent.futures.thread  # noqa: F401
import importlib
from typing import TYPE_CHECKING

from splittune.errors import explain_missing_dependency

if TYPE_CHECKING:
    from splittune.config.loading import Settings as Settings
    from splittune.config.loading import build_settings as build_settings
    from splittune.config.loading import load_settings as load_settings
    from splittune.errors import SplittuneError as SplittuneError
    from splittune.phone.app import SessionResult as SessionResult
    from splittune.phone.app import run_phone_session as run_phone_session
    from splittune.phone.app import withdraw_user as withdraw_user
    from splittune.phone.data.dataset import Message as Message
    from splittune.phone.download import DownloadResult as DownloadResult
    from splittune.phone.download import download_phone_package as download_phone_package
    from splittune.phone.observer import ProgressObserver as ProgressObserver
    from splittune.phone.observer import TrainingProgress as TrainingProgress
    from splittune.phone.runtime import PhoneRuntime as PhoneRuntime
    from splittune.phone.runtime import load_phone_runtime as load_phone_runtime
    from splittune.phone.session.erasure import erase_deleted_messages as erase_deleted_messages
    from splittune.phone.session.erasure import read_phone_run_id as read_phone_run_id
    from splittune.phone.session.trainer import PhoneResult as PhoneResult
    from splittune.phone.session.trainer import train_phone as train_phone
    from splittune.phone.session.withdrawal import withdraw_phone as withdraw_phone
    from splittune.report.summary import Summary as Summary
    from splittune.run.enrolment_tokens import issue_enrolment_token as issue_enrolment_token
    from splittune.simulation.simulate import simulate as simulate

__version__ = "0.7.0"

_MODULE_NAMES = {
    "DownloadResult": "phone.download",
    "Message": "phone.data.dataset",
    "PhoneResult": "phone.session.trainer",
    "PhoneRuntime": "phone.runtime",
    "ProgressObserver": "phone.observer",
    "SessionResult": "phone.app",
    "Settings": "config.loading",
    "SplittuneError": "errors",
    "Summary": "report.summary",
    "TrainingProgress": "phone.observer",
    "build_settings": "config.loading",
    "download_phone_package": "phone.download",
    "erase_deleted_messages": "phone.session.erasure",
    "issue_enrolment_token": "run.enrolment_tokens",
    "load_phone_runtime": "phone.runtime",
    "load_settings": "config.loading",
    "read_phone_run_id": "phone.session.erasure",
    "run_phone_session": "phone.app",
    "simulate": "simulation.simulate",
    "train_phone": "phone.session.trainer",
    "withdraw_phone": "phone.session.withdrawal",
    "withdraw_user": "phone.app",
}

if not TYPE_CHECKING:
    # Hidden from type checkers, which would otherwise accept every misspelt name.
    __all__ = list(_MODULE_NAMES)

    def __getattr__(name: str) -> object:
        if name not in _MODULE_NAMES:
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        with explain_missing_dependency():
            return getattr(importlib.import_module(f"{__name__}.{_MODULE_NAMES[name]}"), name)

    def __dir__() -> list[str]:
        return [*__all__, "__version__"]
