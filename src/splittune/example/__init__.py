"""The data that `splittune simulate` uses when it is given none."""

from pathlib import Path

TRAIN_PATH = Path(__file__).with_name("train.jsonl")
HELD_OUT_PATH = Path(__file__).with_name("held_out.jsonl")
SETTINGS_PATH = Path(__file__).with_name("settings.toml")
