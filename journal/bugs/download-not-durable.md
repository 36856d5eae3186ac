# A power loss could leave a manifest without its files

- **Found by** a tester (a model).
- **Symptom:** Found by reading the order of system calls.
- **Cause:** The download synced each file, but not the directory with their new names.
- **Fix:** Sync `files/` before the manifest is written, which costs one fsync.
- **Test:** `test_download_syncs_its_files_directory_before_the_manifest_exists`.
