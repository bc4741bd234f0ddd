"""How a name and a search text become words. The index in a file depends on these rules."""

from unicodedata import ucd_3_2_0

# Marks the word of a concept's own code. No word of a name has it.
CODE_WORD_PREFIX = "#"
# For UTF-8: maps ASCII letters to lower case, and every ASCII separator to a space.
WORD_BYTE_TABLE = bytes(
    byte if byte > 0x7F or chr(byte).isalnum() else 0x20 for byte in bytes(range(256)).lower()
)


def fold_non_ascii(text: str) -> str:
    """Remove accents and letter case, by the one Unicode version that every interpreter has."""
    characters = []
    for character in ucd_3_2_0.normalize("NFKD", text):
        if (category := ucd_3_2_0.category(character)[0]) != "M":
            characters.append(character.casefold() if category in "LN" else " ")
    return "".join(characters)


def split_words(text: str) -> list[bytes]:
    return fold_non_ascii(text).encode().translate(WORD_BYTE_TABLE).split()
