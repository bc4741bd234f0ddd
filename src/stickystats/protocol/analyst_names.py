"""The key under which two spellings of an analyst's name are the same name.

Log entries are applied with this function, so its result must not depend on the Python version.
It reads the frozen Unicode 3.2 database, and the case folding of those characters is stable.
A change needs a new protocol version, and a frozen copy in `migrations`.
"""

from functools import lru_cache
from unicodedata import ucd_3_2_0

# Controls, format characters, enclosing marks, and characters that Unicode 3.2 lacks.
_IGNORED_CATEGORIES = ("Cc", "Cf", "Cn", "Me")
# Accents, variation selectors, and other characters that are rendered blank.
_IGNORED_CODE_POINTS = (
    *range(0x300, 0x370),
    *range(0x180B, 0x180E),
    *range(0xFE00, 0xFE10),
    *(0xAD, 0x115F, 0x1160, 0x17B4, 0x17B5, 0x1806, 0x200B, 0x2800),
)
# By ASCII character: the case-folded characters that resemble it in lower or in upper case.
_HOMOGLYPHS = {
    "a": "\u0430\u03b1\u0251",
    "b": "\u0432\u03b2",
    "c": "\u0441",
    "d": "\u0501",
    "e": "\u0435\u03b5",
    "g": "\u0261",
    "h": "\u043d\u03b7\u04bb",
    "i": "\u0456\u03b9\u0131",
    "j": "\u0458\u03f3",
    "k": "\u043a\u03ba",
    "m": "\u043c\u03bc",
    "n": "\u03bd",
    "o": "\u043e\u03bf",
    "p": "\u0440\u03c1",
    "s": "\u0455",
    "t": "\u0442\u03c4",
    "x": "\u0445\u03c7",
    "y": "\u0443\u03c5",
    "z": "\u03b6",
    "-": "\u2010\u2012\u2013\u2014\u2015\u2212",
    "'": "\u2018\u2019\u02bc",
}
_TRANSLATION: dict[int, str | None] = dict.fromkeys(_IGNORED_CODE_POINTS) | {
    ord(homoglyph): target for target, homoglyphs in _HOMOGLYPHS.items() for homoglyph in homoglyphs
}


@lru_cache(maxsize=4096)
def get_name_key(name: str) -> str:
    """Ignore case, accents, width, homoglyphs, invisible characters and extra spaces in `name`."""
    text = "".join(item for item in name if ucd_3_2_0.category(item) not in _IGNORED_CATEGORIES)
    text = ucd_3_2_0.normalize("NFKD", ucd_3_2_0.normalize("NFKD", text).casefold())
    return " ".join(text.translate(_TRANSLATION).split()) or name


@lru_cache(maxsize=256)
def get_name_keys(names: tuple[str, ...]) -> frozenset[str]:
    return frozenset(map(get_name_key, names))
