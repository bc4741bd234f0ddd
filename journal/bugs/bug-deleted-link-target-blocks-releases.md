# Deleting a linked subdirectory blocked releases

**Found by** an independent tester (a model).

**How it showed.** A published directory had a link to a subdirectory. After the target was deleted,
releases waited. Version 0.5.0 served them.

**Cause.** Every dangling link made the directory's check incomplete.

**Fix.** A dangling link that led to a source file is left to that file's own check.

**Test.** `test_deleted_target_of_a_linked_subdirectory_is_no_change` in
`tests/store/test_source_files.py`.

**Cost and limits.** None measured.
