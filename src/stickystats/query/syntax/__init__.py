"""The tokenizer and the parser of `where`."""
