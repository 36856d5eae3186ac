# A step wrote its reference after a revocation had deleted the others

**Found by** an independent tester (a model) as a lead, and reproduced in a unit test only.

**Cause.** A step stores its reference after its commit. A revocation between the two deleted the phone's directory first.

**Fix.** After the write, the step checks whether the phone is revoked, and deletes its references again. The tracker marks a phone before it
deletes, so one of the two deletions follows the write.

**Test.** `test_step_that_ends_after_a_revocation_leaves_no_reference`.
