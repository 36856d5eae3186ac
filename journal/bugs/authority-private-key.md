# A private key in the authority file reached phones

Found by an independent tester (a model).

`init --certificates` copied the file verbatim. `PhoneBundle` now keeps only certificate blocks. Files already written are rewritten by [a later fix](authority-files.md).

Test: `test_private_key_in_the_authority_file_does_not_reach_phones`.
