# `admin update-enrolment` failed on a run of 0.1.0

Found by an independent tester (a model). The command read the package URLs from `enrolment.json`, which 0.1.0 did not write.

The first fix created that file. Another tester showed that no phone could use it, because such a run has no package. The command now succeeds
without writing it, and names only `phone/`. `test_update_enrolment_names_only_the_phone_directory` shows it. The fix has no cost.
