"""JSON Schemas of the API's bodies, for the OpenAPI description."""

from typing import Any, get_args

from stickystats.coordinator.state.registry.analysts import TokenState
from stickystats.query import limits
from stickystats.query.schema.units import ColumnType
from stickystats.query.statistics.model import Kind

Schema = dict[str, Any]

STRING: Schema = {"type": "string"}
BOOLEAN: Schema = {"type": "boolean"}
INTEGER: Schema = {"type": "integer"}
NUMBER: Schema = {"type": "number"}
ID: Schema = {"type": "string", "pattern": "^[0-9a-f]{64}$"}
AMOUNT: Schema = {"type": "string", "pattern": r"^[0-9]+(\.[0-9]+)?$"}
_DECIMAL: Schema = {"type": ["number", "string"]}
_KIND: Schema = {"enum": list(get_args(Kind))}
_UNIT: Schema = {"enum": ["epsilon", "rho"]}


def get_reference(name: str) -> Schema:
    return {"$ref": f"#/components/schemas/{name}"}


def create_object(optional: dict[str, Schema] | None = None, /, **required: Schema) -> Schema:
    properties = required | (optional or {})
    return {"type": "object", "properties": properties, "required": list(required)}


def create_array(items: Schema, **keywords: int) -> Schema:
    return {"type": "array", "items": items, **keywords}


def create_map(values: Schema) -> Schema:
    return {"type": "object", "additionalProperties": values}


def _allow_null(schema: Schema) -> Schema:
    return {"anyOf": [schema, {"type": "null"}]}


def _add_description(schema: Schema, text: str) -> Schema:
    return {**schema, "description": text}


def _create_request_object(optional: dict[str, Schema], /, **required: Schema) -> Schema:
    """In a request, an unknown field is invalid and a null field counts as absent."""
    nullable = {name: _allow_null(schema) for name, schema in optional.items()}
    return create_object(nullable, **required) | {"additionalProperties": False}


_STRINGS = create_array(STRING)
_TIME = _allow_null(STRING | {"format": "date-time"})
_EXPIRY = {"expires_at": _TIME}
_ACCOUNT = {"charged": AMOUNT, "reserved": AMOUNT}
_INTERVAL = {"estimate": _allow_null(NUMBER), "low": NUMBER, "high": NUMBER}
_SUMS = create_array(create_array(INTEGER))
_EARLIER = _add_description(
    create_object(id=ID, snapshot=ID), "The saved, free answer on an earlier snapshot."
)
_DEFINITION = _add_description(
    create_object(kind=_KIND, version=INTEGER) | {"additionalProperties": True},
    "The canonical form, which identifies the statistic.",
)

_REQUEST_SCHEMAS = {
    "ReleaseRequest": _create_request_object(
        {
            "snapshot": ID,
            "purpose": STRING | {"maxLength": limits.MAX_PURPOSE_LENGTH},
            "output": {"enum": ["sites", "pooled"]},
            "code_sets": create_map(get_reference("CodeSet")),
            "define": _add_description(
                create_map(STRING), "Expressions by name. Each may use earlier ones."
            ),
        },
        dataset=STRING,
        statistics=create_array(
            get_reference("Statistic"), minItems=1, maxItems=limits.MAX_STATISTICS
        ),
    ),
    "CodeSet": _create_request_object(
        {
            **dict.fromkeys(("codes", "descendants"), _STRINGS),
            **dict.fromkeys(("mapped", "exclude"), get_reference("CodeSet")),
            "allow_unknown": _add_description(BOOLEAN, "Not in a nested set."),
        }
    ),
    "Statistic": _add_description(
        _create_request_object(
            {
                "where": _add_description(STRING, "A SQL boolean expression."),
                "by": create_array(get_reference("Axis"), maxItems=limits.MAX_AXES),
                "column": STRING,
                **dict.fromkeys(("lower", "upper", "epsilon", "rho"), _DECIMAL),
                "margin": _add_description(_DECIMAL, "The 95% half-width of a pooled cell."),
                "expected_count": _add_description(INTEGER, "Rows per pooled cell of a mean."),
            },
            kind=_KIND,
        ),
        "Takes exactly one of `epsilon`, `rho` and `margin`.",
    ),
    "Axis": {
        "oneOf": [
            _create_request_object(
                {
                    "edges": create_array(_DECIMAL, minItems=2),
                    "values": create_array(STRING, minItems=1, maxItems=limits.MAX_AXIS_CODES),
                },
                column=STRING,
            ),
            _create_request_object(
                {}, cases=create_array(STRING, minItems=1, maxItems=limits.MAX_CASES)
            ),
        ]
    },
    "Quota": _add_description(
        create_map(_allow_null(_DECIMAL)),
        'By dataset: an amount, "default" for the default quota, or null for no limit.',
    ),
    "NewDefaultQuota": create_object(total=_allow_null(_DECIMAL)),
    "NewToken": create_object(_EXPIRY),
    "NewAnalyst": create_object(
        {"quota": _allow_null(get_reference("Quota")), "is_administrator": BOOLEAN, **_EXPIRY},
        name=STRING,
    ),
}

_RELEASE_SCHEMAS = {
    "Document": create_object(
        {"masked": _add_description(create_map(STRING), "Pooled output: what each site signed.")},
        format=INTEGER,
        id=ID,
        dataset=STRING,
        snapshot=ID,
        roster=ID,
        sites=create_array(
            create_object(name=STRING, snapshot=STRING, as_of=_allow_null(STRING), signature=STRING)
        ),
        statistics=create_array(get_reference("Result")),
    ),
    "Result": create_object(
        {
            "sites": _add_description(
                create_map(
                    create_object({"sums": _SUMS}, values=create_array(_allow_null(NUMBER)))
                ),
                "Absent with pooled output.",
            ),
            "sums": _add_description(_SUMS, "Of a mean or variance with pooled output."),
        },
        definition=_DEFINITION,
        axes=create_array(
            create_object(column=_allow_null(STRING), labels=create_array(_allow_null(STRING)))
        ),
        pooled=create_array(
            create_object(
                dict.fromkeys(("standard_deviation", "mean"), create_object(**_INTERVAL)),
                **_INTERVAL,
            )
        ),
    ),
    "IntervalRequest": _create_request_object(
        {},
        statistic=_add_description(INTEGER, "An index into the document's `statistics`."),
        table={"enum": ["sites", "attrition"]},
        sums=create_array(create_array(NUMBER), minItems=1),
    ),
    "Intervals": _add_description(
        create_map(create_array(create_object(**_INTERVAL))), "By quantity, one per row of `sums`."
    ),
    "OpenRelease": create_object(
        id=ID, status={"enum": ["pending", "superseded"]}, waiting_for=_STRINGS
    ),
    "Estimate": create_object(
        id=ID,
        snapshot=ID,
        saved=BOOLEAN,
        unit=_UNIT,
        cost=_add_description(AMOUNT, "The amount still to pay, in `unit`."),
        statistics=create_array(
            create_object(
                {"epsilon": AMOUNT, "rho": AMOUNT},
                definition=_DEFINITION,
                description=STRING,
                cell_count=INTEGER,
                cost=AMOUNT,
                is_charged=_add_description(BOOLEAN, "Whether it is paid for already."),
                margin=_allow_null(NUMBER),
                site_margin=_allow_null(NUMBER),
                warnings=create_array(create_object(code=STRING, detail=STRING)),
            )
        ),
        refusals=create_array(create_object(code=STRING, detail=STRING, sites=_STRINGS)),
        earlier=_allow_null(_EARLIER),
    ),
    "CataloguePage": create_object(
        releases=create_array(
            create_object(
                number=INTEGER,
                id=ID,
                dataset=STRING,
                snapshot=ID,
                statistics=create_array(create_object(kind=_KIND, description=STRING)),
            )
        ),
        next=_add_description(_allow_null(INTEGER), "The `before` of the next page, if any."),
    ),
    "PendingReleases": create_object(
        count=INTEGER,
        releases=create_array(
            create_object(
                id=ID,
                dataset=STRING,
                analyst=STRING,
                state={"enum": ["waiting", "reserved"]},
                statistic_count=INTEGER,
                cost=AMOUNT,
                down_sites=_STRINGS,
            )
        ),
    ),
}

_NETWORK_SCHEMAS = {
    "Dataset": create_object(
        name=STRING,
        unit=_UNIT,
        schema=create_object(
            format=INTEGER, dataset=STRING, key=STRING, columns=create_map(get_reference("Column"))
        ),
        snapshot=_allow_null(ID),
        roster=ID,
        default_quota=get_reference("DefaultQuota"),
        pooled_max_colluding=_allow_null(INTEGER),
        unavailable_reason=_allow_null(STRING),
        sites=create_array(get_reference("DatasetSite")),
    ),
    "DefaultQuota": create_object(
        total=_allow_null(AMOUNT),
        is_automatic=_add_description(BOOLEAN, "Whether it is 1% of the smallest site budget."),
    ),
    "Column": create_object(
        {
            **dict.fromkeys(("min", "max"), _DECIMAL),
            **dict.fromkeys(("nullable", "ignore_case", "normalize"), BOOLEAN),
            **dict.fromkeys(("ignore_characters", "pattern", "system"), STRING),
            "scale": INTEGER,
            "values": _STRINGS,
        },
        type={"enum": list(get_args(ColumnType))},
    ),
    "DatasetSite": create_object(
        {"approximate": create_object(delta=NUMBER, total_epsilon=NUMBER, charged_epsilon=NUMBER)},
        name=STRING,
        snapshot=_allow_null(STRING),
        as_of=_allow_null(STRING),
        version=_allow_null(STRING),
        protocol_version=INTEGER,
        state=STRING,
        is_drifted=BOOLEAN,
        budget=create_object(unit=_UNIT, total=AMOUNT, **_ACCOUNT),
        pooled_max_colluding=_allow_null(INTEGER),
        policy=_allow_null(
            create_object(
                is_paused=BOOLEAN,
                statistic_cap=_allow_null(AMOUNT),
                period_cap=_allow_null(AMOUNT),
                period_days=INTEGER,
                forbidden_columns=_STRINGS,
                pooled_max_colluding=_allow_null(INTEGER),
                pooled_roster_id=_allow_null(ID),
                blocked_analysts=_STRINGS,
                requires_purpose=BOOLEAN,
            )
        ),
    ),
    "Roster": create_object(
        format=INTEGER,
        id=ID,
        dataset=STRING,
        lineage=STRING,
        version=INTEGER,
        members=create_array(create_object(name=STRING, signing_key=ID, exchange_key=ID)),
    ),
    "Sites": create_object(sites=create_array(create_object(name=STRING, is_up=BOOLEAN))),
    "Analyst": create_object(
        name=STRING,
        is_administrator=BOOLEAN,
        is_revoked=BOOLEAN,
        token_state={"enum": list(get_args(TokenState))},
        token_expires_at=_TIME,
        quota=create_map(create_object(total=_allow_null(AMOUNT), is_default=BOOLEAN, **_ACCOUNT)),
    ),
    "Token": create_object(name=STRING, token=STRING),
    "Status": create_object(status=STRING),
    "Problem": create_object(
        {"sites": _STRINGS, "earlier": _EARLIER},
        type=STRING,
        title=STRING,
        status=INTEGER,
        code=STRING,
        detail=STRING,
    ),
}

SCHEMAS = _REQUEST_SCHEMAS | _RELEASE_SCHEMAS | _NETWORK_SCHEMAS
