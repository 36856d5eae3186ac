# `audit-privacy` and the charts crashed on valid settings (K76, part of K74)

- **Found** by an independent tester (a model). `--memorization` failed with `--user-column`, and the probes failed if
  the first LoRA target was the MLP's output. A notebook's `MPLBACKEND`, or `text.usetex`, stopped `simulate` and
  `report`.
- **Cause:** The audit read its own copy of the text with the user's column names. The gradient probe assumed an input
  of the embeddings' size. matplotlib validates the backend at import, and the charts inherited the user's style.
- **Fix:** The copy is read with the default names. The probe takes the first matrix with such an input, and the command
  says so if there is none. The backend is applied after the import, if it is valid, and charts start from the default
  style.
- **Test:** `test_command_trains_on_planted_secrets_and_reports_each`,
  `test_privacy_audit_supports_the_mlp_output_as_lora_target`, `tests/report/test_charts.py`.
- **Cost:** None.
