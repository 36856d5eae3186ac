import logging

import pytest

from splittune.cli.overall_progress import OverallProgress
from splittune.cli.progress import LogObserver

WEIGHTS = {"Reading": 1, "Calibrating": 3, "Training": 4, "Evaluating": 2}


def test_tasks_share_one_fraction_that_never_falls():
    progress = OverallProgress(WEIGHTS)
    reports = [("Reading a.csv", 0.5), ("Reading b.csv", 0), ("Calibrating", 0), ("Calibrating", 1)]
    reports += [("Training", 0.5), ("Reading c.csv", 1), ("Other", 1), ("Training", 0.25), ("Evaluating", 1)]
    fractions = [progress.advance_task(*report) for report in reports]
    assert fractions == pytest.approx([0.05, 0.05, 0.1, 0.4, 0.6, 0.6, 0.6, 0.6, 1])


def test_skipped_task_leaves_its_part_to_the_later_ones():
    progress = OverallProgress(WEIGHTS)
    progress.advance_task("Reading a.csv", 1)
    assert [progress.advance_task("Training", fraction) for fraction in (0, 1)] == pytest.approx([0.1, 0.7])


def test_log_lines_have_the_overall_fraction(caplog):
    with caplog.at_level(logging.INFO):
        LogObserver(WEIGHTS).report_task("Reading a.csv", 0.5)
        LogObserver().report_task("Reading a.csv", 0.5)
    assert caplog.messages == ["Reading a.csv: 50%; overall 5%", "Reading a.csv: 50%"]
