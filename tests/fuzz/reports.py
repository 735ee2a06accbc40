"""Queries of the shape that analysts write over large tables, which is where the optimiser tries hardest.

Joins are on keys, so a report handles about as many rows as its first table has. Conditions are mostly ones that
files, row groups and pages can be skipped by.
"""
from .expressions import Scope, literal
from .pieces import piece
from .tables import COLUMNS, VALUES, layout

# Functions that keep the order of their argument, or nearly do, with the kind that they give.
RISING = {
    "int": [("({} + {count})", "int"), ("({count} - {})", "int"), ("({} / {positive})", "int"), ("({} * {positive})", "int"),
            ("({} * -1)", "int"), ("{}::FLOAT8", "float"), ("{}::DECIMAL(18, 2)", "dec")],
    "huge": [("({} / {positive})", "huge"), ("{}::DECIMAL(30, 4)", "wide")],
    "dec": [("floor({})", "dec"), ("ceil({})", "dec"), ("{}::BIGINT", "int"), ("({} * 0.5)", "dec"), ("(1 - {})", "dec")],
    "float": [("floor({})", "float"), ("(- {})", "float"), ("{}::FLOAT8", "float")],
    "date": [("({} + {count})", "date"), ("({} + {span})", "moment"), ("({} - DATE '2024-01-01')", "int"),
             ("date_trunc('{unit}', {})::DATE", "date"), ("extract({day_part} FROM {})::INTEGER", "int"), ("{}::TEXT::DATE", "date")],
    "moment": [("{}::DATE", "date"), ("({} + {span})", "moment"), ("({} - {span})", "moment"), ("date_trunc('{unit}', {})", "moment"),
               ("extract({day_part} FROM {})::INTEGER", "int"), ("extract(hour FROM {})::INTEGER", "int")],
}
KEYED_JOINS = ["JOIN"] * 6 + ["LEFT JOIN"] * 3 + ["RIGHT JOIN", "FULL JOIN"]


class Reports:
    """A third part of the generator. `sizes` are the rows of the tables, of which the last is the largest."""

    def report_source(self):
        """FROM and WHERE, and the scope after them."""
        name = list(self.sizes)[-1]
        text, columns = self.named_table(name)
        sorted_by = self.sorted_column(name, columns)
        for _ in range(self.pick([0, 0, 1, 1, 1, 2, 2, 3, 4])):
            right, added = self.unique_rows()
            extra = piece(f" AND {self.skipping_test(self.pick([columns, added]))}" * self.chance(0.15))
            text += piece(f" {self.pick(KEYED_JOINS)} {right} ON {self.key_test(columns, added[0])}{extra}")
            columns = columns + added
        scope = Scope(columns, rows=self.sizes[name], budget=self.sizes[name] * 8, subqueries=self.chance(0.2))
        tests = [self.keyed_subquery(columns) if self.chance(0.25) else self.skipping_test(self.pick([columns, [sorted_by]]))
                 for _ in range(self.pick([0, 1, 1, 1, 1, 2, 2, 3]))]
        if self.chance(0.2):
            tests.append(self.computed_bound(self.pick([sorted_by, self.pick(columns)])))
        return f" FROM {text}" + piece(f" WHERE {' AND '.join(tests)}" if tests else ""), scope

    def first_rows(self):
        """The extremes of a table's columns, or its first rows by one: statistics and scouts narrow those scans."""
        name = self.pick(list(self.sizes)[-2:])
        text, columns = self.named_table(name)
        sorted_by = self.sorted_column(name, columns)
        where = piece(f" WHERE {self.skipping_test(self.pick([columns] * 3 + [[sorted_by]]))}" * self.chance(0.8))
        chosen = self.random.sample([column for column in columns if column[1] != "bool"], self.pick([1, 1, 2, 3]))
        if self.chance(0.6) and sorted_by[1] != "bool":
            chosen[0] = sorted_by
        kinds = [kind for _, kind in chosen]
        if self.chance(0.3):
            calls = [f"{self.pick(['min', 'max'])}({self.rising(*column)[0]})" for column in chosen]
            return f"SELECT {', '.join(calls)} FROM {text}{where}", kinds
        values = ", ".join(f"{column} AS c{number}" for number, (column, _) in enumerate(chosen))
        limit = f"LIMIT {self.pick([1, 3, 10, 100, 400])}{self.pick(['', '', ' OFFSET 7', ' OFFSET 300'])}"
        return f"SELECT {values} FROM {text}{where}{self.order_by(kinds, [0])} {limit}", kinds

    def sorted_column(self, name, columns):
        """The one whose bounds rule out the most."""
        return columns[list(COLUMNS).index(layout(self.seed, name)[0])]

    def named_table(self, name):
        alias = f"t{next(self.numbers)}"
        return f"{piece(name, 'few')} {alias}", [(f"{alias}.{column}", about[0]) for column, about in COLUMNS.items()]

    def other_table(self):
        return self.named_table(self.pick(list(self.sizes)[2:] + list(self.sizes)[-2:]))

    def unique_rows(self):
        """A table or a grouping of one, and its columns. No two rows have the same value in the first."""
        text, columns = self.other_table()
        if self.chance(0.7):
            return text, columns
        alias, (key, kind) = f"t{next(self.numbers)}", self.pick(columns[1:3] * 5 + columns)
        group, kinds = Scope(columns, rows=max(self.sizes.values()), subqueries=False), self.kinds()
        values = ", ".join(f"{self.aggregate(its, group)} AS c{number}" for number, its in enumerate(kinds, 1))
        where = piece(f" WHERE {self.skipping_test(columns)}" * self.chance(0.3))
        return (f"(SELECT {key} AS c0, {values} FROM {text}{where} GROUP BY {key}) {alias}",
                [(f"{alias}.c{number}", its) for number, its in enumerate([kind, *kinds])])

    def key_test(self, columns, key):
        """An equality with `key`, by a column of its type or of one that compares with it exactly."""
        (text, kind), exact = key, ("int", "huge", "dec", "wide")
        kinds = next((kinds for kinds in (exact, ("date", "moment")) if kind in kinds and self.chance(0.3)), [kind])
        ours = [column for column, its in columns if its in kinds]
        return f"{self.pick([column for column in ours if column.endswith('.j')] * 3 + ours)} = {text}"

    def keyed_subquery(self, outer):
        text, columns = self.other_table()
        key, test = self.pick(columns[:3] * 4 + columns), self.skipping_test(columns)
        link = self.key_test(outer, key)
        compared = self.pick(["int", "dec", "text", "moment"])
        ours, theirs = (self.pick([column for column, its in side if its == compared]) for side in (outer, columns))
        return piece(self.fill(self.pick([
            "{not}EXISTS (SELECT 1 FROM <text> WHERE <link> AND <test>)",
            f"{{not}}EXISTS (SELECT 1 FROM <text> WHERE <link> AND {theirs} {{compare}} {ours})",
            f"{link.partition(' = ')[0]} {{not}}IN (SELECT {key[0]} FROM <text> WHERE <test>)",
            f"{ours} {{compare}} (SELECT {self.pick(['min', 'max'])}({theirs}) FROM <text> WHERE <link>)",
            "{count} {compare} (SELECT count(*) FROM <text> WHERE <link> AND <test>)",
        ]), Scope([]), 0).replace("<text>", text).replace("<link>", link).replace("<test>", test), "TRUE")

    def skipping_test(self, columns, depth=1):
        if depth and self.chance(0.25):
            left, right = (self.skipping_test(columns, depth - 1) for _ in range(2))
            return piece(self.pick([f"({left} OR {right})"] * 2 + [f"(NOT ({left} AND {right}))", f"(NOT {left})"]), "TRUE")
        value, kind = self.pick(columns)
        if kind == "bool":
            return piece(self.pick([value, f"(NOT {value})", f"({value} IS NOT TRUE)"]), "TRUE")
        value, kind = self.rising(value, kind)
        other = self.comparable(kind)
        low, high = (literal(other, constant) for constant in sorted(self.near_data(other) for _ in range(2)))
        listed = ", ".join(literal(other, self.near_data(other)) for _ in range(self.pick([2, 5, 120])))
        forms = [f"{{compare}} {low}", f"{{compare}} {high}"] * 3 + [f"{{not}}BETWEEN {low} AND {high}", f"{{not}}IN ({listed})"] * 2
        forms += ["IS {not}NULL", f"IS {{not}}DISTINCT FROM {low}"] + ["{not}LIKE {pattern}"] * 3 * (kind == "text")
        return piece(f"({value} {self.fill(self.pick(forms), Scope([]), 0)})", "TRUE")

    def computed_bound(self, column):
        """A comparison with a value that the scan cannot know until a subquery has run."""
        value, kind = self.rising(*column)
        text, columns = self.other_table()
        theirs = self.leaf(kind, Scope(columns))
        call = f"{self.pick(['bool_or', 'bool_and'] if kind == 'bool' else ['min', 'max'])}({theirs})"
        where = piece(f" WHERE {self.skipping_test(columns)}" * self.chance(0.6))
        return piece(f"({value} {self.fill('{compare}', Scope([]), 0)} (SELECT {call} FROM {text}{where}))", "TRUE")

    def rising(self, value, kind):
        while kind in RISING and self.chance(0.3):
            template, kind = self.pick(RISING[kind])
            value = self.fill(template, Scope([]), 0).replace("{}", value)
        return value, kind

    def near_data(self, kind):
        if kind == "int" and self.chance(0.5):
            return self.pick([self.random.randrange(60), self.random.randrange(max(self.sizes.values())), 2000, 2024])
        return self.pick(VALUES[kind])
