# A resumed `simulate` ignored a changed calibration file

- **Found by** an independent tester (a model), as a lead, and reproduced by a developer (a model).
- **Symptom:** After an edit of `calibration_file`, the same command reported the old profile's results.
- **Cause:** The simulation stored the file's name, and a digest only of the prior file.
- **Fix:** It stores and compares the digests of both.
- **Test:** `test_finished_simulation_is_not_reported_for_other_inputs`.
- **Cost:** None. A simulation from an earlier release has no digest, and is not checked.
