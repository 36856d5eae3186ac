import contextlib

from splittune.rpc.watermark import LedgerPosition, Watermark, read_watermark

RUN_ID = b"run"


def save_position(path, index, run_id=RUN_ID, generation=0):
    position = LedgerPosition(index, "epoch", b"digest", generation)
    watermark = Watermark(path, run_id)
    watermark.record_position(position)
    watermark.close(timeout_seconds=60)
    return position


def test_position_outlasts_a_restart_and_never_decreases(tmp_path):
    path = tmp_path / "state" / "watermark.json"
    position = save_position(path, 7)
    save_position(path, 6)
    with contextlib.closing(Watermark(path, RUN_ID)) as watermark:
        assert watermark.position == position


def test_position_of_a_later_generation_replaces_a_higher_index(tmp_path):
    path = tmp_path / "watermark.json"
    save_position(path, 7)
    position = save_position(path, 1, generation=1)
    save_position(path, 8)
    assert read_watermark(path, RUN_ID) == position


def test_process_that_shares_the_file_keeps_the_later_position(tmp_path):
    path = tmp_path / "watermark.json"
    lagging = Watermark(path, RUN_ID)
    position = save_position(path, 7)
    lagging.record_position(LedgerPosition(6, "epoch", b"digest"))
    lagging.close(timeout_seconds=60)
    assert read_watermark(path, RUN_ID) == position


def test_watermark_of_another_run_is_replaced(tmp_path):
    path = tmp_path / "watermark.json"
    save_position(path, 7, b"previous run")
    assert read_watermark(path, RUN_ID) is None
    assert save_position(path, 1) == read_watermark(path, RUN_ID)


def test_watermark_with_a_flipped_bit_or_without_its_end_is_ignored(tmp_path):
    path = tmp_path / "watermark.json"
    save_position(path, 7)
    content = path.read_bytes()
    for bit_index in range(8 * len(content)):
        path.write_bytes((int.from_bytes(content) ^ 1 << bit_index).to_bytes(len(content)))
        assert read_watermark(path, RUN_ID) is None
    path.write_bytes(content[:-5])
    assert read_watermark(path, RUN_ID) is None


def test_unwritable_path_causes_one_warning(tmp_path, caplog):
    (tmp_path / "file").touch()
    save_position(tmp_path / "file" / "watermark.json", 7)
    assert len(caplog.records) == 1
