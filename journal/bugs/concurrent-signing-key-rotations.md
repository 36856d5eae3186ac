# Concurrent rotations of the signing key were refused

Found by a developer (a model): `test_active_and_absent_phones_finish_although_every_secret_is_rotated` failed with "another process uses".

The lock that orders a rotation's files and its store write also covered the signing key, which has no file. That rotation now takes no lock.

Test: `test_signing_key_is_rotated_during_another_rotation`.
