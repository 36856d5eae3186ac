# After `recover`, a phone could not withdraw

Found by a model as tester. The phone had enrolled between two rotations of the enrolment secret, which the store then lost. It kept training, but `withdraw_user` returned False.

A withdrawal is authorized by any secret that the deployment has had. `recover` put back only the current one. It now also adds the retired ones from `admin/revoked/`, and retires them with its next command.

Test: `test_secret_between_two_lost_rotations_stays_known_and_retired`.
