"""Random expressions of a given kind. None can fail, and none can tell 0.0 from -0.0."""
import re
from dataclasses import dataclass, field, replace

from .pieces import piece
from .tables import TYPE_NAMES, VALUES, VAST_ROWS

KINDS = ["int"] * 6 + ["text"] * 3 + ["dec", "float"] * 2 + ["huge", "wide", "date", "moment", "length", "bool"]
COMPARABLE = [["int", "huge", "dec", "wide", "float"], ["date", "moment"], ["length"], ["text"], ["bool"]]

# In a template, {kind} is any value of that kind, {same} one of the kind being made, and {word} one of WORDS.
WORDS = {
    "compare": ["=", "<>", "<", "<=", ">", ">="], "not": ["", "NOT "], "count": "01235", "positive": "1237",
    "direction": ["", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"], "distinct": ["", "", "DISTINCT "],
    "fraction": ["0", "0.25", "0.5", "0.75", "1"], "day_part": "year quarter month week day dow isodow doy isoyear".split(),
    "unit": "year quarter month week day hour minute second".split(),
    "span": [f"INTERVAL '{span}'" for span in ["1 day", "1 month", "1 year", "36 hours", "90 minutes", "-1 second"]],
    "pattern": ["'a%'", "'%a%'", "'_'", "'%'", "''", "'a_c'", "'%é%1'", "'twelve bytes%'", "'%b_'", "'éé%'", "'ab'", "'%e%e%'"],
    "needle": ["'a'", "'b'", "','", "'é'", "'e'", "' '", "'ab'"],
}
ANY_KIND = ["CASE WHEN {bool} THEN {same} ELSE {same} END", "CASE WHEN {bool} THEN {same} WHEN {bool} THEN {same} END",
            "CASE {int} WHEN {count} THEN {same} WHEN {int} THEN {same} ELSE {same} END", "coalesce({same}, {same})",
            "coalesce({same}, {same}, {same})", "nullif({same}, {same})", "greatest({same}, {same})", "least({same}, {same})"]
TEMPLATES = {
    "int": ["({int} + {int})", "({int} + {count})", "({int} - {int})", "({int} % 50 * ({int} % 50))", "({int} / {positive})",
            "({int} % {positive})", "({int} / nullif({int}, 0))", "(- {int})", "abs({int})", "({int} & {int})",
            "({huge} % 7)", "({int} % 100)::SMALLINT::INTEGER", "{dec}::BIGINT", "floor({dec})::BIGINT", "{bool}::INTEGER",
            "length({text})", "strpos({text}, {needle})", "ascii({text})", "({date} - {date})", "sign({int})::INTEGER",
            "extract({day_part} FROM {date})::INTEGER", "extract({day_part} FROM {moment})::INTEGER",
            "date_part('hour', {moment})::INTEGER", "{int}::TEXT::BIGINT", "(ARRAY[{int}, {int}])[{count}]",
            "CASE WHEN {int} <> 0 THEN 100 / {again} END"],
    "huge": ["({huge} / {positive})", "{int}::BIGINT", "({huge} / 2 + {int})", "({huge} | {int})", "{huge}::TEXT::BIGINT"],
    "dec": ["({dec} + {dec})", "({dec} - {int})", "({dec} * ({int} % 10))", "({dec} % 10 * {dec})::DECIMAL(18, 2)",
            "round({dec}, 1)", "round({dec})", "trunc({dec})", "ceil({dec})", "abs({dec})", "(- {dec})",
            "{int}::DECIMAL(18, 2)", "({dec} % {positive})", "coalesce({dec}, {int})", "{dec}::DECIMAL(18, 1)"],
    "wide": ["{huge}::DECIMAL(30, 4)", "({wide} + {dec})", "({wide} - {wide})", "(- {wide})", "abs({wide})", "round({wide}, 2)",
             "coalesce({wide}, {huge})", "({wide} % 1000)"],
    "float": ["({float}::FLOAT8 + {float})", "({float}::FLOAT8 - {int})", "({float} * {count})", "({float} / 2)", "(- {float})",
              "abs({float})", "floor({float})", "ceil({float})", "{int}::FLOAT8", "coalesce({float}::FLOAT8, {int})"],
    "text": ["({text} || {text})", "({text} || {int})", "concat({text}, {int}, {text})", "concat_ws('-', {text}, {text})",
             "upper({text})", "lower({text})", "left({text}, {count})", "right({text}, {count})", "left({text}, -1)",
             "substring({text} FROM {positive} FOR {count})", "substr({text}, {positive})", "trim({text})", "reverse({text})",
             "ltrim({text}, {needle})", "replace({text}, {needle}, {needle})", "split_part({text}, {needle}, {positive})",
             "lpad({text}, {count}, {needle})", "rpad({text}, 14, {needle})", "repeat({text}, {count})", "md5({text})",
             "translate({text}, 'aé', 'x')", "regexp_replace({text}, '[a-e]+', '#', 'g')", "{int}::TEXT", "{huge}::TEXT",
             "{dec}::DECIMAL(18, 2)::TEXT", "{date}::TEXT", "{moment}::TEXT", "{bool}::TEXT"],
    "date": ["({date} + ({int} % 400)::INTEGER)", "({date} - {count})", "{moment}::DATE", "({date} + {span})::DATE",
             "date_trunc('{unit}', {date})::DATE", "{date}::TEXT::DATE"],
    "moment": ["({moment} + {span})", "({moment} - {span})", "({date} + {span})", "{date}::TIMESTAMP",
               "date_trunc('{unit}', {moment})", "({moment} + {int} % 100 * INTERVAL '1 hour')", "coalesce({moment}, {date})",
               "({moment} + least(greatest({length}, INTERVAL '-9 days'), INTERVAL '9 days'))"],
    "length": ["({moment} - {moment})", "({int} % 100 * INTERVAL '12 hours')", "({length} + {length})", "(- {length})"],
    "bool": ["({bool} AND {bool})", "({bool} OR {bool})"] * 5 + [
        "(NOT {bool})", "(NOT {bool})", "({bool} IS {not}TRUE)", "({bool} IS {not}FALSE)", "({text} {not}LIKE {pattern})",
        "({text} {not}ILIKE {pattern})", "starts_with({text}, {needle})", "(({int}, {text}) {compare} ({int}, {text}))",
        "({moment}::DATE {compare} {date})", "({moment} - {moment} {compare} {span})", "({int} = ANY (ARRAY[{int}, {count}]))"],
}
# {distinct} and {filter} may be empty, and {again} repeats the argument.
ANY_AGGREGATE = ["min({same}){filter}", "max({same}){filter}"]
AGGREGATES = {
    "int": ["count(*){filter}"] * 3 + ["count({distinct}{any}){filter}", "(sum({distinct}{int}){filter})::BIGINT"] * 3
           + ["bit_or({int}){filter}", "bit_and({int}){filter}", "regr_count({int}, {int}){filter}"],
    "dec": ["sum({distinct}{dec}){filter}"] * 2, "wide": ["sum({distinct}{wide}){filter}", "sum({distinct}{huge}){filter}"],
    "float": ["sum({distinct}{float}::FLOAT8){filter}"] * 2, "bool": ["bool_and({bool}){filter}", "bool_or({bool}){filter}"],
}
ANY_ORDERED_AGGREGATE = ["percentile_disc({fraction}) WITHIN GROUP (ORDER BY {same}){filter}",
                         "(array_agg({distinct}{same} ORDER BY {again}{direction}){filter})[{positive}]",
                         "mode() WITHIN GROUP (ORDER BY {same}){filter}"]
ORDERED_AGGREGATES = {"int": ["rank({count}) WITHIN GROUP (ORDER BY {int}{direction})"],
                      "text": ["md5(string_agg({distinct}{text}, ',' ORDER BY {again}{direction}){filter})"] * 2,
                      "float": ["percentile_cont({fraction}) WITHIN GROUP (ORDER BY {int}::FLOAT8){filter}"] * 2}
# Engines round these differently, so nothing but the client may read them.
INEXACT = ["({dec} / nullif({dec}, 0))", "sqrt(abs({int}))", "{wide}::FLOAT8", "ln(1 + abs({dec}))", "({float}::FLOAT8 / 3)"]
INEXACT_AGGREGATES = ["avg({distinct}{int}){filter}", "avg({dec}){filter}", "avg({float}){filter}", "avg({huge}){filter}",
                      "stddev_samp({int}){filter}", "var_pop({distinct}{dec}){filter}", "covar_pop({int}, {int}){filter}"]


@dataclass
class Scope:
    """What an expression can read. Columns are pairs of text and kind."""
    columns: list
    outer: list = field(default_factory=list)
    rows: float = 1
    # About how many rows may be handled here, over all the rows of this scope.
    budget: float = 1
    # The rows of the group, where aggregates may stand.
    group: "Scope | None" = None
    # Makes a window call of a given kind, where one may stand.
    window: object = None
    subqueries: bool = True

    def visible_inside(self):
        """A subquery may read a group's keys only if they are plain columns."""
        return [column for column in self.columns if re.fullmatch(r"[\w.]+", column[0])] + self.outer


def null(kind):
    return f"NULL::{TYPE_NAMES[kind]}"


def literal(kind, value):
    if kind in ("int", "huge", "dec", "wide", "bool"):
        text = f"({value})" if value < 0 else str(value).upper()
        return f"{text}::{TYPE_NAMES[kind]}" if kind in ("huge", "wide") else text
    return "'{}'::{}".format(str(value).replace("'", "''"), TYPE_NAMES[kind])


class Expressions:
    """The half of the generator that makes values. `Queries` supplies `subquery_value` and `subquery_test`."""

    def chance(self, share):
        return self.random.random() < share

    def pick(self, choices):
        return self.random.choice(choices)

    def constant(self, kind):
        return null(kind) if self.chance(0.04) else literal(kind, self.pick(VALUES[kind]))

    def comparable(self, kind):
        return kind if self.chance(0.7) else self.pick(next(kinds for kinds in COMPARABLE if kind in kinds))

    def kind_in(self, scope):
        return self.pick(scope.columns)[1] if scope.columns and self.chance(0.5) else self.pick(KINDS)

    def fill(self, template, scope, depth, same=None):
        made = []

        def part(match):
            name = match.group(1)
            if name in WORDS:
                return self.pick(WORDS[name])
            if name == "filter":
                own = replace(scope, outer=[], group=None, columns=[its for its in scope.columns if "GROUPING" not in its[0]])
                return piece(f" FILTER (WHERE {self.value('bool', own, 1)})") if self.chance(0.2) else ""
            if name != "again":
                made.append(self.value({"same": same, "any": self.kind_in(scope)}.get(name, name), scope, depth))
            return made[-1]

        return re.sub(r"\{(\w+)}", part, template)

    def value(self, kind, scope, depth):
        return piece(self.any_value(kind, scope, depth), "TRUE" if kind == "bool" else null(kind))

    def any_value(self, kind, scope, depth):
        if scope.window and self.chance(0.5):
            return scope.window(kind)
        if scope.group and self.chance(0.5):
            return self.aggregate(kind, scope.group)
        if depth > 0 and scope.subqueries and self.may_nest() and self.chance(0.25 if kind == "bool" else 0.1):
            return self.subquery_test(scope) if kind == "bool" else self.subquery_value(kind, scope)
        if kind == "bool" and self.chance(0.55 if depth > 0 else 0.8):
            return self.comparison(scope, depth - 1)
        if depth <= 0 or (kind != "bool" and self.chance(0.5)):
            return self.leaf(kind, scope)
        return self.fill(self.pick(ANY_KIND if self.chance(0.25) else TEMPLATES[kind]), scope, depth - 1, kind)

    def leaf(self, kind, scope):
        own, outer = ([text for text, its in columns if its == kind] for columns in (scope.columns, scope.outer))
        columns = outer if outer and self.chance(0.2) else own
        if columns and self.chance(0.88):
            return self.pick(columns)
        return self.aggregate(kind, scope.group) if scope.group and self.chance(0.7) else self.constant(kind)

    def comparison(self, scope, depth):
        kind = self.pick([kind for kind in (self.kind_in(scope), "int") if kind != "bool"])
        other = self.comparable(kind)
        left, right = self.value(kind, scope, depth), self.value(other, scope, depth)
        constants = [self.constant(other) for _ in range(self.pick([2, 3, 9]))]
        rest = self.pick([f"{{compare}} {constants[0]}"] * 5 + ["{compare} <right>"] * 3 + [
            "IS {not}NULL", "IS {not}NULL", "IS {not}DISTINCT FROM <right>", f"{{not}}IN ({', '.join(constants)})",
            f"{{not}}BETWEEN {constants[0]} AND {constants[1]}", f"{{not}}IN (<right>, {constants[0]})"])
        return f"({left} {self.fill(rest, scope, 0).replace('<right>', right)})"

    def link(self, left, right):
        """Mostly an equality, between one of the columns `left` and one of `right`."""
        ours, kind = self.pick([column for column in left if column[1] == "int" and self.chance(0.7)] or left)
        other = self.comparable(kind)
        theirs = self.pick([text for text, its in right if its == other] or [self.constant(other)])
        if kind == other == "int":
            ours, theirs = (self.pick([key] * 20 + [f"{key} + 1", f"{key} % 3", f"coalesce({key}, 0)"]) for key in (ours, theirs))
        return piece(f"({ours} {self.pick(['='] * 12 + ['IS NOT DISTINCT FROM', '<', '>=', '>', '<>'])} {theirs})", "TRUE")

    def aggregate(self, kind, group):
        templates = AGGREGATES.get(kind, []) + (ANY_AGGREGATE if kind != "bool" else [])
        if self.chance(0.12):
            # A list of all the rows of a vast group need not fit in memory.
            templates = [template for template in ORDERED_AGGREGATES.get(kind, []) + ANY_ORDERED_AGGREGATE
                         if "_agg(" not in template or group.rows < VAST_ROWS]
        call = self.fill(self.pick(templates), replace(group, outer=[], window=None), self.pick([0, 0, 1]), kind)
        if group.outer and call.startswith("count(*)") and "FILTER" not in call and self.chance(0.4):
            return f"{call} FILTER (WHERE {group.columns[0][0]} IS NULL OR {self.link(group.columns, group.outer)})"
        return call

    def inexact(self, scope):
        if scope.group:
            return self.fill(self.pick(INEXACT_AGGREGATES), scope.group, 1)
        return self.fill(self.pick(INEXACT), replace(scope, window=None), 1)
