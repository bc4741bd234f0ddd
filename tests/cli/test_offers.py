"""`site offers` shows every change of a schema that an approval accepts."""

import json

import pytest

from stickystats.cli.steward.joining import _print_offer, describe_approval
from stickystats.query.schema.model import SETTING_DEFAULTS, encode_schema, parse_schema
from stickystats.site.state.steward.offers import Approval

DATE_COLUMN = '{ type = "date", min = 2010-01-01, max = 2030-12-31 }'
NEW_SETTINGS = {
    "max_row_codes": 777,
    "observation_periods": "periods",
    "max_events": 888,
    "excess_events": "thin",
    "vocabulary": "ab" * 32,
}


def create_schema(values="ab", **settings):
    lines = [
        'dataset = "patients"\nkey = "id"',
        *(f"{name} = {json.dumps(value)}" for name, value in settings.items()),
        f'columns.arm = {{ type = "category", values = {json.dumps(list(values))} }}',
        f"events.periods = {{ start = {DATE_COLUMN}, end = {DATE_COLUMN} }}",
    ]
    return encode_schema(parse_schema("\n".join(lines)))


def show_offer(capsys, *schemas, approved_count=1):
    """Return the offer as text and as JSON."""
    approval = Approval(
        "schema", "patients", "rho", schemas=schemas, previous_schema_count=approved_count
    )
    _print_offer(offer := describe_approval(approval))
    return capsys.readouterr().out, json.dumps(offer)


@pytest.mark.parametrize("name", SETTING_DEFAULTS)
@pytest.mark.parametrize("case", ["first_version", "last_version", "reverted"])
def test_offer_shows_each_setting(capsys, name, case):
    default, changed = create_schema(), create_schema(**{name: NEW_SETTINGS[name]})
    schemas = {
        "first_version": [changed],
        "last_version": [default, changed],
        "reverted": [default, changed, default],
    }[case]
    for output in show_offer(capsys, *schemas, approved_count=int(case != "first_version")):
        assert name in output and str(NEW_SETTINGS[name]) in output


def test_offer_shows_both_digests_of_a_replaced_vocabulary(capsys):
    old, new = "01" * 32, "02" * 32
    text, _ = show_offer(capsys, create_schema(vocabulary=old), create_schema(vocabulary=new))
    assert text.splitlines()[3:] == [f"  vocabulary changes from {old} to {new}"]


@pytest.mark.parametrize(
    ("values", "expected_changes"),
    [
        ("abc", ["gains ['c']"]),
        ("ba", ["changes its values from ['a', 'b'] to ['b', 'a']"]),
        ("cab", ["gains ['c']", "changes its values from ['a', 'b'] to ['c', 'a', 'b']"]),
    ],
)
def test_offer_shows_added_and_reordered_values(capsys, values, expected_changes):
    text, _ = show_offer(capsys, create_schema(), create_schema(values))
    assert text.splitlines()[3:] == [f"  column arm {change}" for change in expected_changes]
