# Old text counted as new after a change of `pack`, or a deletion from a packed batch

- **Found by** an independent tester (a model). It was a regression of [the rule that two unmarked labels are new text](old-text-misclassified.md).
- **Symptoms:** Steps with only old text had a weight of 0.11 to 0.20 instead of 0.005 in a run that turned `--pack` on, and up to 0.09 after a deletion
  from a packed batch. Turning `pack` off had the same fault. Perplexity did not change in those chains.
- **Causes:** Without `pack`, the phrase filter's contexts end where a long message is divided. With it, they continue, so the labels after each division
  have other phrases. And a deletion cuts a packed batch anew, which gives a row to former first labels. Those have no stored mark.
- **Fix:** A later run also looks up each label with the context that the opposite value of `pack` gives it. After a deletion, a former first label
  is marked as an earlier run's, if its batch has any such mark. The filter's content and a first run are unchanged.
- **Rejected, by reading:** Continuing the contexts across the parts of unpacked messages too. A message that 0.3.0 truncated has no EOS, so the next
  message would be stored with a wrong context, and a later run would miss a secret at its start.
- **Tests:** The last three in `tests/training/test_same_text_chain.py`. In a real chain of pythia-14m with 3 phones, the 18 steps of the run that
  turned `--pack` on had weights of 0.07 to 0.21 before, and 0.005 after.
- **Cost:** A later run hashes its phrases twice. The few labels after each division of a new long message have a second chance of a false positive.
  Each deletion from a packed batch of a later run can mark one new label for each sample as old.
