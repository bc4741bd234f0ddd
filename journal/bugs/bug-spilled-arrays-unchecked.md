# A large build did not check its temporary arrays

## How it showed

Found by reading. A build keeps an array of over an eighth of `--memory-limit` in a temporary file. If the disk changed that
file, the store had other values than the source, with a valid checksum.

## Cause

`create_store` compares the store with the source's rows if `has_spilled` is set. No code ever set it, and no test reached the branch.

## Fix

The one function that maps such a file sets it. A load of that size now reads its store once more.

## Test

`tests/store/test_spilled_build.py`
