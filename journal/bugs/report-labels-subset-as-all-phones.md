# `report.html` labelled some phones' payloads as those of all phones

- **Found by** an independent tester (a model), as a lead, and reproduced by a developer (a model).
- **Symptom:** With one of three histories, "Bytes of all phones" listed all phones' socket bytes above one phone's "16-bit tensors of the
  same steps", which understated the saving.
- **Cause:** The socket bytes then come from the shards, and the labels were fixed.
- **Fix:** The table and both traffic charts name the phones that they cover. The 16-bit row follows the payloads that it is comparable with.
- **Test:** `test_report_counts_each_history_of_this_run_once`.
- **Cost:** None.
