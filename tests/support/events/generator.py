"""Seeded random schemas, patients and expressions.

Each expression is generated together with a Python function that evaluates it on exact fractions.
Those functions share no code with the parser, the compiler or the reference evaluator.
"""

import operator
import random
from datetime import date, timedelta
from fractions import Fraction
from typing import Any, NamedTuple

from stickystats.query.errors import InvalidRequest
from stickystats.query.schema.model import parse_schema
from tests.support.events.fixtures import encode_text

_FIRST_DAY, _LAST_DAY = 358, 372  # Around the end of 1970.
_CODES = ("10", "11", "12", "13", "20", "91")
_CATEGORIES = ("b", "a", "it's")
_SETS = (
    ({"codes": ["11", "20"]}, {"11", "20"}),
    ({"codes": ["11", "12", "91"]}, {"11", "12", "91"}),
    ({"descendants": ["10"], "exclude": {"codes": ["12"]}}, {"10", "11", "13"}),
    ({"codes": ["20"], "mapped": {"descendants": ["10"]}}, {*_CODES}),
)
_COLUMN_KINDS = {"n": "integer", "x": "number", "day": "date", "flag": "boolean", "tag": "category"}
_DATE_KINDS = dict.fromkeys(("start", "end", "period_start", "period_end"), "date")
_COMPARISONS = {
    **{"=": operator.eq, "<>": operator.ne, "<": operator.lt},
    **{"<=": operator.le, ">": operator.gt, ">=": operator.ge},
}
_MIRRORED = {"=": "=", "<>": "!=", "<": ">", "<=": ">=", ">": "<", ">=": "<="}
_NEGATED = {"=": "<>", "<>": "=", "<": ">=", "<=": ">", ">": "<=", ">=": "<"}
# The generator tracks neither bounds nor the values that a conditional can have.
_EXPECTED_ERRORS = ("decimal places", "years 1 to 9999", "for column 'expression'")
_SHIFTED = {"<": "<= {} - 1", "<=": "< {}+1", ">": ">= 1 + {}", ">=": "> {} -1"}


def generate_schema(seed):
    generator = random.Random(seed)
    dates = f'type = "date", min = {_to_date(_FIRST_DAY)}, max = {_to_date(_LAST_DAY)}'

    def declare_columns(**others):
        declarations = others | {
            "n": f'type = "integer", min = {generator.randint(-3, 1)}, max = 4',
            "x": f'type = "decimal", scale = {scale}, min = {generator.randint(-2, 0)}, max = 2',
            "day": dates,
            "flag": 'type = "boolean"',
            "tag": f'type = "category", values = {generator.sample(_CATEGORIES, 3)}',
        }
        return [
            f"{name} = {{ {fields}, nullable = {generator.choice(['true', 'false'])} }}"
            for name, fields in declarations.items()
        ]

    scale = generator.randint(0, 2)
    code = 'type = "code", system = "omop"'
    lines = ['dataset = "test"', 'key = "id"', 'observation_periods = "periods"', "max_events = 20"]
    lines += ["[columns]", *declare_columns()]
    lines += ["[events.points]", f"start = {{ {dates} }}", *declare_columns(code=code)]
    lines += ["[events.spans]", f"start = {{ {dates} }}", *declare_columns(code=code, end=dates)]
    lines += ["[events.periods]", f"start = {{ {dates} }}", f"end = {{ {dates} }}"]
    return parse_schema("\n".join(lines))


def generate_patients(schema, seed, count):
    """Return patients in the reference evaluator's format, with many ties and repeated events."""
    generator = random.Random(seed)

    def generate_value(column):
        if column.nullable and generator.random() < 0.2:
            return None
        if column.type in ("code", "category"):
            return generator.choice(column.values or _CODES)
        return generator.randint(column.minimum, column.maximum)

    def generate_row(columns):
        return {column.name: generate_value(column) for column in columns}

    patients = [generate_row(schema.columns) for _ in range(count)]
    for patient in patients:
        for table in schema.tables:
            rows = [generate_row(table.columns) for _ in range(generator.randint(0, 6))]
            patient[table.name] = rows + rows[: generator.randint(0, 1)]
        days = sorted(generator.sample(range(_FIRST_DAY, _LAST_DAY + 1), 4))
        patient["periods"] = [{"start": days[i], "end": days[i + 1]} for i in (2, 0)]
    return patients


def build_scope(schema, patient):
    """Return the argument of an expression's `evaluate`: `patient`, with fractions for units."""

    def convert_row(row, columns):
        (scale,) = [column.scale for column in columns if column.name == "x"]
        return row | {"x": row["x"] and Fraction(row["x"], 10**scale)}

    scope = convert_row(patient, schema.columns)
    for table in schema.tables[:2]:
        scope[table.name] = [convert_row(row, table.columns) for row in patient[table.name]]
    return scope


def generate_form(schema, seed, style_seed=0, depth=None):
    """Return an expression and its encoded form, which is None after an expected error."""
    generator = ExpressionGenerator(seed, style_seed)
    expression = generator.generate_output(depth or 2 + seed % 4)
    try:
        encoded = encode_text(expression.text, generator.definitions, generator.code_sets, schema)
    except InvalidRequest as error:
        if not any(cause in str(error) for cause in _EXPECTED_ERRORS):
            raise
        encoded = None
    return expression, encoded


class Expression(NamedTuple):
    text: str
    evaluate: Any  # Takes the patient's values, and each alias's event, by name.
    kinds: Any = None  # For events, the kind of each column.


class _Alias(NamedTuple):
    name: str
    kinds: dict


class ExpressionGenerator:
    """`seed` determines the meaning. `style_seed` chooses among rewordings that have one form."""

    def __init__(self, seed, style_seed=0):
        self.random = random.Random(seed)
        self.style = random.Random(style_seed)
        self._rounding = random.Random(f"round {seed}")  # It leaves the other choices unchanged.
        self.definitions = {}
        self.code_sets = {}

    def generate_output(self, depth):
        kind = self.random.choice(["boolean", "boolean", "integer", "number", "date", "category"])
        return self.generate_value(kind, depth, None)

    def generate_value(self, kind, depth, alias):
        """The result may read the event of `alias`."""
        if self.random.random() < 0.1:
            alias = None
        choice = self.random.random()
        if depth <= 0:
            expression = self._generate_leaf(kind, alias)
        elif choice < 0.2 or (kind in ("code", "category") and choice < 0.8):
            expression = self._generate_aggregate(kind, depth - 1, alias)
        elif choice < 0.3 or kind in ("code", "category"):
            expression = self._generate_conditional(kind, depth - 1, alias)
        elif kind == "boolean":
            expression = self._generate_condition(depth - 1, alias)
        else:
            expression = self._generate_arithmetic(kind, depth - 1, alias)
        return expression if alias else self._define_expression(expression)

    def _create_name(self):
        return f"v{self.style.getrandbits(40):x}"

    def _define_expression(self, expression):
        choice = self.style.random()
        if choice < 0.25:
            self.definitions[name := self._create_name()] = expression.text
        return expression._replace(text=name.upper()) if choice < 0.2 else expression

    def _shuffle_texts(self, expressions):
        return self.style.sample([item.text for item in expressions], len(expressions))

    def _generate_set(self):
        fields, codes = self.random.choice(_SETS)
        self.code_sets[name := self._create_name()] = fields
        return name, codes

    def _generate_literal(self, kind):
        if kind == "date":
            value = self.random.randint(_FIRST_DAY - 1, _LAST_DAY + 1)
            text = f"DATE '{_to_date(value)}'"
        elif kind in ("code", "category"):
            value = self.random.choice(_CODES if kind == "code" else _CATEGORIES)
            text = "'" + value.replace("'", "''") + "'"
        elif kind == "boolean":
            text = str(value := self.random.random() < 0.5)
        else:
            fractions = ["0.5", "-1.25", "0.003"] * (kind == "number")
            value = Fraction(text := self.random.choice(["0", "1", "2", "3", "-2", *fractions]))
            text += self.style.choice(["", "0" if "." in text else ".0"])
        return Expression(text, lambda scope: value)

    def _generate_leaf(self, kind, alias):
        names = [name for name, other in (alias.kinds if alias else {}).items() if other == kind]
        choice = self.random.random()
        if names and (choice < 0.7 or kind == "code"):
            return _read_field(alias, self.random.choice(names))
        if kind == "code":
            return self._generate_aggregate(kind, 0, None)
        if choice > 0.8:
            return self._generate_literal(kind)
        (name,) = [name for name, other in _COLUMN_KINDS.items() if other == kind]
        return Expression(self.style.choice([name, f'"{name}"']), operator.itemgetter(name))

    def _generate_conditional(self, kind, depth, alias):
        test = self.generate_value("boolean", depth, alias)
        branches = [self.generate_value(kind, depth - 1, alias) for _ in range(2)]
        if self.random.random() < 0.2:
            branches[self.random.randrange(2)] = Expression("NULL", lambda scope: None)
        return Expression(
            f"if({test.text}, {branches[0].text}, {branches[1].text})",
            lambda scope: branches[not test.evaluate(scope)].evaluate(scope),
        )

    def _generate_arithmetic(self, kind, depth, alias):
        addend = "integer" if kind == "date" else kind
        choices = [("+", kind, addend), ("-", kind, addend), ("least", kind, kind)]
        choices += [("greatest", kind, kind)]
        choices += {
            "integer": [("*", kind, kind), ("-", "date", "date"), ("year", "date"), ("count",)],
            "number": [("*", kind, "integer"), ("*", kind, kind), ("/", kind, kind)],
        }.get(kind, [])
        symbol, *kinds = self.random.choice(choices)
        operands = [
            self.generate_value(item, self.random.randint(0, depth), alias) for item in kinds
        ]
        texts = [operand.text for operand in operands]
        if symbol in ("+", "*", "least", "greatest"):
            texts = self._shuffle_texts(operands)
        if symbol == "count":
            events = self._generate_window(depth, alias)
            return _apply_strictly(f"count({events.text})", len, events)
        if symbol == "year":
            return _apply_strictly(f"year({texts[0]})", lambda day: _to_date(day).year, *operands)
        if symbol in ("least", "greatest"):
            select = min if symbol == "least" else max
            return Expression(
                f"{symbol}({', '.join(texts)})",
                lambda scope: select({x.evaluate(scope) for x in operands} - {None}, default=None),
            )
        functions = {"+": operator.add, "-": operator.sub, "*": operator.mul, "/": _divide_numbers}
        result = _apply_strictly(f"({texts[0]} {symbol} {texts[1]})", functions[symbol], *operands)
        if symbol == "/" and (places := self._rounding.randrange(8)) < 4:
            text = f"round({result.text}, {places})"
            result = _apply_strictly(text, lambda number: round(Fraction(number), places), result)
        return result

    def _generate_aggregate(self, kind, depth, alias):
        events = self._generate_window(depth, alias)
        if kind not in events.kinds.values():
            events = self._generate_events(0)
        name = self.random.choice([name for name, other in events.kinds.items() if other == kind])
        functions = ["first", "last"] + ["min", "max"] * (kind in ("integer", "number", "date"))
        functions += {"integer": ["sum", "count_distinct"], "number": ["sum"]}.get(kind, [])
        function = self.random.choice(functions)
        if function == "count_distinct":
            name = self.random.choice(list(events.kinds))

        def aggregate_rows(rows):
            values = [row[name] for row in rows]
            if function in ("first", "last"):
                return values[-(function == "last")] if values else None
            values = [value for value in values if value is not None]
            if function == "count_distinct":
                return len(set(values))
            return {"min": min, "max": max, "sum": sum}[function](values) if values else None

        template = "{}({}).{}" if function in ("first", "last") else "{}(({}).{})"
        return _apply_strictly(template.format(function, events.text, name), aggregate_rows, events)

    def _generate_condition(self, depth, alias):
        form = self.random.choice(
            ["compare"] * 3 + ["logic"] * 3 + ["exists"] * 2 + ["not", "is", "in", "has_code"]
        )
        kind = self.random.choice([*_COLUMN_KINDS.values(), "code", "date", "number"])
        if form == "logic":
            terms = [self.generate_value("boolean", max(depth, 1), alias) for _ in range(2)]
            return self._join_terms(self.random.choice(["AND", "OR"]), terms)
        if form == "exists":
            events = self._generate_window(depth, alias)
            templates = ["exists({})", "(count({}) >= 1)", "(count({}) <> 0)", "(0 < COUNT({}))"]
            return _apply_strictly(self.style.choice(templates).format(events.text), bool, events)
        kind = {"not": "boolean", "has_code": "code"}.get(form, kind)
        subject = self.generate_value(kind, depth, alias)
        if form == "not":
            return _apply_strictly(f"(NOT {subject.text})", operator.not_, subject)
        if form == "has_code":
            name, codes = self._generate_set()
            text = f"has_code({subject.text}, {name})"
            return Expression(text, lambda scope: subject.evaluate(scope) in codes)
        if form == "is":
            expected = self.random.choice([None, True, False]) if kind == "boolean" else None
            template = self.style.choice(["({} IS {})", "(NOT {} IS NOT {})"])
            text = template.format(subject.text, "NULL" if expected is None else expected)
            return Expression(text, lambda scope: subject.evaluate(scope) == expected)
        if form == "in":
            items = [self._generate_literal(kind) for _ in range(2)]
            text = f"({subject.text} IN ({', '.join(self._shuffle_texts(items))}))"
            return _apply_strictly(text, lambda value, *values: value in values, subject, *items)
        is_literal = self.random.random() < 0.4
        other = self._generate_literal(kind) if is_literal else self.generate_value(kind, 0, alias)
        symbols = list(_COMPARISONS) if kind in ("integer", "number", "date") else ["=", "<>"]
        return self._compare_values(subject, self.random.choice(symbols), other, kind)

    def _compare_values(self, left, symbol, right, kind):
        texts = [
            f"{left.text} {symbol} {right.text}",
            f"{right.text} {_MIRRORED[symbol]} {left.text}",
            f"NOT {left.text} {_NEGATED[symbol]} {right.text}",
        ]
        if kind in ("integer", "date") and symbol in _SHIFTED:
            texts.append(f"{left.text} {_SHIFTED[symbol].format(right.text)}")
            texts.append(f"{left.text} - {right.text} {symbol} 0")
        return _apply_strictly(f"({self.style.choice(texts)})", _COMPARISONS[symbol], left, right)

    def _join_terms(self, keyword, terms):
        def evaluate(scope):
            values = [term.evaluate(scope) for term in terms]
            deciding_value = keyword == "OR"
            if deciding_value in values:
                return deciding_value
            return None if None in values else not deciding_value

        texts, dual = self._shuffle_texts(terms), {"AND": "or", "OR": "and"}[keyword]
        spellings = [f" {keyword} ".join(texts), f"not (not {f' {dual} not '.join(texts)})"]
        return Expression(f"({self.style.choice(spellings)})", evaluate)

    def _generate_window(self, depth, outer):
        """Return events that depend on the event of the alias `outer`, if there is one."""
        source = self._generate_events(depth)
        if not outer:
            return source
        inner, terms = _Alias(self._create_name(), source.kinds), []
        for _ in range(self.random.randint(1, 2)):
            name = self.random.choice(["start", "end"] * 6 + list(source.kinds))
            kind = source.kinds[name]
            symbols = ["<", "<=", ">", ">=", "="] if name in ("start", "end") else ["="]
            # An equality with a value of a finer scale, such as a product, is not a valid bound.
            max_depth = 0 if kind == "number" else min(depth, 2)
            value = self.generate_value(kind, self.random.randint(0, max_depth), outer)
            field = _read_field(inner, name)
            terms.append(self._compare_values(field, self.random.choice(symbols), value, kind))
        return _filter_events(source, inner, self._join_terms("AND", terms))

    def _generate_events(self, depth):
        if depth <= 0:
            name = self.random.choice(["points", "spans"])
            kinds = _DATE_KINDS | _COLUMN_KINDS | {"code": "code"}
            return _build_events(name, operator.itemgetter(name), kinds)
        return self._define_expression(self._transform_events(depth - 1))

    def _transform_events(self, depth):
        source = self._generate_events(self.random.randint(0, depth))
        alias = _Alias(self._create_name(), source.kinds)
        form = self.random.choice(
            ["where"] * 5 + ["set", "union", "first", "last", "eras", "dates"]
        )
        if form == "set" and "code" in source.kinds:
            name, codes = self._generate_set()
            text = f"has_code({alias.name}.code, {name})"
            test = Expression(text, lambda scope: scope[alias.name]["code"] in codes)
            events = _filter_events(source, alias, test)
            return events._replace(text=self.style.choice([events.text, f"{source.text}[{name}]"]))
        if form == "union":
            sources = [source, self._generate_events(depth)]
            return _build_events(
                f"union({', '.join(self._shuffle_texts(sources))})",
                lambda scope: [row for item in sources for row in item.evaluate(scope)],
                min([item.kinds for item in sources], key=len),
            )
        if form in ("first", "last"):
            kept = slice(1) if form == "first" else slice(-1, None)
            text = f"{form}({source.text})"
            return Expression(text, lambda scope: source.evaluate(scope)[kept], source.kinds)
        if form == "eras":
            gap_days = self.random.randint(0, 3)
            return _build_events(
                f"eras({source.text}, {gap_days})",
                lambda scope: _list_eras(source.evaluate(scope), gap_days),
                _DATE_KINDS,
            )
        if form == "dates":
            return self._replace_dates(source, alias, self.generate_value("date", depth, alias))
        return _filter_events(source, alias, self.generate_value("boolean", depth + 1, alias))

    def _replace_dates(self, source, alias, end):
        days = self.random.choice([0, 0, -2, 3])
        start_clause = f"FROM {alias.name}.start + {days}" if days else ""
        return _build_events(
            f"({source.text} {alias.name} {start_clause} UNTIL {end.text})",
            lambda scope: [
                row | {"start": row["start"] + days, "end": end.evaluate(scope | {alias.name: row})}
                for row in source.evaluate(scope)
            ],
            source.kinds,
        )


def _to_date(day):
    return date(1970, 1, 1) + timedelta(int(day))


def _divide_numbers(dividend, divisor):
    return round(Fraction(dividend) / divisor, 6) if divisor else None


def _read_field(alias, name):
    return Expression(f"{alias.name}.{name}", lambda scope: scope[alias.name][name])


def _apply_strictly(text, function, *operands):
    def evaluate(scope):
        values = [operand.evaluate(scope) for operand in operands]
        return None if None in values else function(*values)

    return Expression(text, evaluate)


def _filter_events(source, alias, test):
    def evaluate(scope):
        return [row for row in source.evaluate(scope) if test.evaluate(scope | {alias.name: row})]

    return Expression(f"({source.text} {alias.name} WHERE {test.text})", evaluate, source.kinds)


def _build_events(text, list_rows, kinds):
    def evaluate(scope):
        periods = {
            day: {"period_start": period["start"], "period_end": period["end"]}
            for period in scope["periods"]
            for day in range(period["start"], period["end"] + 1)
        }
        rows = [
            {name: row.get(name, row["start"]) for name in kinds}
            | periods.get(row["start"], {"period_start": None, "period_end": None})
            for row in list_rows(scope)
        ]
        for name in [*sorted(kinds, reverse=True), "end", "start"]:
            known = [row for row in rows if row[name] is not None]
            unknown = [row for row in rows if row[name] is None]
            rows = sorted(known, key=operator.itemgetter(name)) + unknown
        return rows

    return Expression(text, evaluate, kinds)


def _list_eras(rows, gap_days):
    ends = [row["start"] if row["end"] is None else row["end"] for row in rows]
    first_indexes = [
        index
        for index, row in enumerate(rows)
        if all(row["start"] > end + gap_days for end in ends[:index])
    ]
    return [
        {"start": rows[first]["start"], "end": max(ends[first:stop])}
        for first, stop in zip(first_indexes, [*first_indexes[1:], len(rows)], strict=False)
    ]
