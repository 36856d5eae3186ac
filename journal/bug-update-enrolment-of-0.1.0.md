# `admin update-enrolment` failed on a run of 0.1.0

Found by an independent tester (a model). The command read the package URLs from `enrolment.json`, which 0.1.0 did not write. It now uses the same
function as `init --after`, and creates the file. `test_run_without_an_enrolment_file_gets_one` shows it. The fix has no cost.
