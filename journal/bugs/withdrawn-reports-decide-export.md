# Reports of withdrawn phones decided the export

- **Found by** an independent tester (a model).
- **Symptom:** 11 of 21 phones scored an undecided regression, 10 of them withdrew, and `export` took it without the other 10.
- **Cause:** A withdrawal lowered the required count, and the phone's report still counted towards it.
- **Fix:** The required count is of the phones that are not revoked, plus the revoked ones that reported on the candidate.
- **Test:** `test_withdrawal_of_phones_that_have_reported_does_not_decide_the_export`.
- **Cost:** For a sealed run, the export reads the row of each reporting phone.
