# Each publication left a thread until a garbage collection

## How it showed

An independent tester (a model) counted 42 threads after 30 publications.

## Cause

A source check's thread ended with its object, which was in a reference cycle.

## Fix

A replaced check is closed explicitly.

## Test

The last test of `tests/site/test_store_services.py`.

## Cost

None.
