# `ONEDNN_MAX_CPU_ISA` crashed a shard, and denormal gradients failed `verify`

- **Found** by an independent tester (a model). Both were leads, and both reproduced: oneDNN refused bfloat16 weights
  under `ONEDNN_MAX_CPU_ISA=AVX2`, and a correct run with gradients near 1e-43 failed the check of sketches.
- **Cause:** PyTorch lists the processor's capabilities regardless of oneDNN's limit. The sketches' tolerance was only
  relative.
- **Fix:** The limit masks the capabilities. The tolerance has an absolute part of 1e-30.
- **Test:** `test_shard_respects_the_instruction_set_limit_of_onednn`, `test_run_with_denormal_gradients_passes`.
- **Cost:** None.
