# The phone API crashed under an app's default dtype or autocast (K74)

- **Found** by an independent tester (a model). After `torch.set_default_dtype`, inside `torch.autocast`, or with
  `numpy.seterr(all="raise")`, loading or training raised a bare error.
- **Cause:** Tensors were created, or promoted from integers, without a type, and the runtime loaded on the app's
  thread.
- **Fix:** The phone's tensors name their type; a dispatch mode under a default of float64 found the promotions.
  Autocast and NumPy's error state are suspended for the calling thread. Resetting the default dtype was rejected,
  because all threads of the app share it.
- **Test:** `test_phone_trains_under_any_default_dtype_and_autocast`.
- **Cost:** None. `splittune.simulate` still expects a default of float32 in the calling process.
