# Open: a second run on the same text ends worse than its start (K16)

- **Found** by a developer (a model). regularization.md measured about 3%. With a tiny model, six set-ups gave -4.9% to
  +0.3%, and two with a fully fitted first adapter gave +0.7% and +1.5%.
- **Cause:** The learning rate follows the amount of text, and the server cannot know that the text is not new.
- **Fix:** Only [for phones that keep their state](same-text-chain.md). The lower rates and the decay in regularization.md leave +1.3%, and cost accuracy on new text.
  Evaluating phones can reject such a run, and `export` now waits for them.
- **Test:** `test_second_run_on_the_same_text_is_no_worse_than_its_start`, expected to fail.
- **Cost:** None.
