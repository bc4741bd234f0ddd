import pytest

from stickystats.client.tables import escape_formula


@pytest.mark.parametrize("text", ["=1", " +1", "-1", "@a", "\ta", "\u00a0=1", "\uff1d1", "\uff20a"])
def test_formula_is_escaped(text):
    assert escape_formula(text) == f"'{text}"


@pytest.mark.parametrize("text", ["", "a=1", " a", "[0, 18)"])
def test_other_text_is_unchanged(text):
    assert escape_formula(text) == text
