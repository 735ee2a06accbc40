"""Random queries. Wherever order could choose between rows, only identical rows tie, so each has one answer."""
from dataclasses import dataclass, replace
from itertools import count
from random import Random

from .engines import WINDOWED_DISTINCT_COUNT
from .expressions import AGGREGATES, ANY_AGGREGATE, KINDS, Expressions, Scope, null
from .pieces import piece
from .reports import Reports
from .tables import COLUMNS, FIRST_VAST_SEED, SIZES, TYPE_NAMES, VAST_ROWS, sizes

# Bounds the rows that any engine handles, even one that runs a subquery for each row.
ROW_BUDGET = 40_000
POSTGRES_ONLY = " /*PostgreSQL {} */"
JOINS = ["JOIN"] * 4 + ["LEFT JOIN"] * 4 + ["RIGHT JOIN", "FULL JOIN", "FULL JOIN", "CROSS JOIN"]
SET_OPERATIONS = ["UNION ALL", "UNION ALL", "UNION", "INTERSECT", "INTERSECT ALL", "EXCEPT", "EXCEPT ALL"]


@dataclass
class Query:
    """Its columns are named c0, c1 and so on. `rows` is a generous guess."""
    text: str
    kinds: list
    rows: float
    is_ordered: bool = False
    ends_inexactly: bool = False


def generate(seed):
    queries, is_vast = Queries(seed), seed >= FIRST_VAST_SEED
    if queries.chance(0.8 if is_vast else 0.2):
        return queries.report()
    return queries.vast_statement() if is_vast else queries.statement()


def columns_of(alias, kinds):
    return [(f"{alias}.c{number}", kind) for number, kind in enumerate(kinds)]


def named(values):
    return ", ".join(f"{value} AS c{number}" for number, value in enumerate(values))


class Queries(Expressions, Reports):
    def __init__(self, seed):
        self.random, self.numbers, self.common_tables = Random(seed), count(), []
        self.seed, self.sizes, self.wants_vast = seed, sizes(seed), False
        self.queries_left = self.pick([1, 2, 2, 3, 3, 4, 5, 7])

    def may_nest(self):
        return self.queries_left > 0

    def kinds(self):
        return ["int"] * self.chance(0.7) + [self.pick(KINDS) for _ in range(self.random.randint(1, 3))]

    def statement(self):
        if self.chance(0.06):
            return self.scouted()
        if self.chance(0.03):
            return self.ranked()
        if self.chance(0.12):
            return self.select(self.kinds(), [], ROW_BUDGET, ends_inexactly=True)
        query = self.query(self.kinds(), [], ROW_BUDGET)
        if self.chance(0.3) and not query.is_ordered:
            return replace(query, text=f"SELECT * FROM ({query.text}) sorted{self.order_by(query.kinds)}", is_ordered=True)
        return query

    def scouted(self):
        """The largest table, in a query that may leave some of its files unread. Only some columns give them an order."""
        big, (table, small, _) = [(f"big.{column}", about[0]) for column, about in COLUMNS.items()], self.table(150)
        (key, kind), (other, other_kind) = self.pick(big), self.pick(small)
        join = piece(f" {self.pick(JOINS[:-1])} {table} ON big.{self.pick(['id', 'j'])} = {small[0][0]}")
        select = f"SELECT {self.pick(['', '', 'DISTINCT '])}{key} AS c0, {other} AS c1 FROM most big{join}"
        kinds, fetch = [kind, other_kind], self.pick([1, 2, 5, 30])
        if self.chance(0.4):
            return Query(f"{select}{self.order_by(kinds, [0])} LIMIT {fetch}", kinds, fetch, is_ordered=True)
        if self.chance(0.2):
            return Query(f"SELECT count(*) AS c0 FROM ({select} LIMIT {fetch}) counted", ["int"], 1)
        tests = [f"{column} {self.pick(['=', '<', '>=', '<>', 'IS DISTINCT FROM'])} {self.subquery_value(its, Scope([], [], 1, 150))}"
                 for column, its in [(key, kind), *self.random.sample(big + small, self.pick([0, 1, 2]))]]
        return Query(f"{select} WHERE {self.pick([' AND ', ' AND ', ' OR ']).join(tests)}", kinds, 1200)

    def ranked(self):
        """The first rows of each group. Every column is a key of the window, so rows that tie are the same."""
        kinds = self.kinds() + [self.pick(KINDS)]
        query, groups = self.query(kinds, [], ROW_BUDGET), self.random.randint(0, len(kinds) - 1)
        partition = f"PARTITION BY {', '.join(f'c{number}' for number in range(groups))}" * (groups > 0)
        window = f"{self.pick(['row_number', 'rank', 'dense_rank'])}() OVER ({partition}{self.order_by(kinds, [groups])})"
        return Query(f"SELECT * FROM (SELECT *, {window} AS c{len(kinds)} FROM ({query.text}) unranked) ranked"
                     f" WHERE c{len(kinds)} {self.pick(['<', '<=', '='])} {self.pick('112359')}", [*kinds, "int"], query.rows)

    def vast_statement(self):
        """The first table that has room is `vast`."""
        self.wants_vast = True
        return self.first_of(self.select(self.kinds(), [], VAST_ROWS * 4, grouped_share=0.8))

    def report(self):
        if self.chance(0.25):
            text, kinds = self.first_rows()
            return Query(text, kinds, 400, is_ordered=True)
        return self.first_of(self.select(self.kinds(), [], 1, grouped_share=0.75, source=self.report_source()))

    def first_of(self, query):
        """With a count of all the rows, so that those past the limit are checked too."""
        kinds = query.kinds
        if self.chance(0.5):
            text = f"SELECT *, count(*) OVER () AS c{len(kinds)} FROM ({query.text}) counted"
            query, kinds = replace(query, text=text), [*kinds, "int"]
        return Query(f"SELECT * FROM ({query.text}) sorted{self.order_by(kinds)} LIMIT 500", kinds, 500, is_ordered=True)

    def query(self, kinds, outer, budget):
        self.queries_left -= 1
        known = len(self.common_tables)
        prefix = self.with_clause(outer, budget) if self.may_nest() and self.chance(0.15) else ""
        is_set_operation = self.may_nest() and self.chance(0.15)
        query = (self.set_operation if is_set_operation else self.select)(kinds, outer, budget)
        del self.common_tables[known:]
        if self.chance(0.15) and not query.is_ordered:
            fetch = self.pick([0] + [1, 1, 2, 3, 5, 20, 100] * 3)
            limit = self.pick([f"LIMIT {fetch}"] * 3 + [f"LIMIT {fetch} OFFSET {self.pick([1, 2, 10])}", "OFFSET 3",
                               f"LIMIT (SELECT least(count(*), {fetch}) FROM several)"])
            query = Query(f"{query.text}{self.order_by(kinds)} {limit}", kinds,
                          query.rows if limit.startswith("OFFSET") else min(query.rows, fetch), is_ordered=True)
        elif self.chance(0.02) and not query.is_ordered:
            query = replace(query, text=f"SELECT * FROM ({query.text} ORDER BY c0 FETCH FIRST 3 ROWS WITH TIES) tied")
        simplest = f"SELECT {named(map(null, kinds))}"
        return replace(query, text=piece(prefix + query.text, simplest))

    def order_by(self, kinds, first=()):
        rest = [number for number in range(len(kinds)) if number not in first]
        keys = [*first, *self.random.sample(rest, len(rest))]
        return " ORDER BY " + ", ".join(self.fill(f"c{number}{{direction}}", Scope([]), 0) for number in keys)

    def set_operation(self, kinds, outer, budget):
        # Mixed types come out as the wider one.
        narrower = [{"dec": "int", "wide": "huge", "moment": "date"}.get(kind, kind) if self.chance(0.2) else kind
                    for kind in kinds]
        left, right = self.random.sample([self.query(kinds, outer, budget / 2), self.query(narrower, outer, budget / 2)], 2)
        return Query(f"({left.text}) {self.pick(SET_OPERATIONS)} ({right.text})", kinds, left.rows + right.rows)

    def with_clause(self, outer, budget):
        definitions, is_recursive = [], self.chance(0.3)
        for _ in range(self.pick([1, 1, 2])):
            name = f"w{next(self.numbers)}"
            arguments = (outer if self.chance(0.3) else [], min(budget, 400))
            query = self.recursion(name, *arguments) if is_recursive else self.query(self.kinds(), *arguments)
            definitions.append(f"{name} AS {self.pick(['', '', 'MATERIALIZED ', 'NOT MATERIALIZED '])}({query.text})")
            self.common_tables.append((name, query))
        return piece(f"WITH {'RECURSIVE ' * is_recursive}{', '.join(definitions)} ")

    def recursion(self, name, outer, budget):
        """The last column counts the rounds."""
        kinds, alias = self.kinds(), f"t{next(self.numbers)}"
        seed = self.query(kinds, outer, min(budget, 12))
        previous = columns_of(alias, kinds)
        text, scope = f"{name} {alias}", Scope(previous, outer, seed.rows * 20, budget)
        if self.chance(0.6):
            table, columns, _ = self.table(12)
            text += f" {self.pick(['JOIN', 'LEFT JOIN'])} {table} ON {self.link(previous, columns)}"
            scope.columns = previous + columns

        def typed(values):
            # A sum or a rounding of `wide` values needs more digits than they have.
            names = TYPE_NAMES | {"wide": "DECIMAL(34, 4)"}
            return [f"({value})::{names[kind]}" for value, kind in zip(values, [*kinds, "int"])]

        rounds = f"{alias}.c{len(kinds)}"
        first = named(typed([*(column for column, _ in columns_of("seed", kinds)), "0"]))
        step = named(typed([*(self.value(kind, scope, 1) for kind in kinds), f"{rounds} + 1"]))
        where = piece(f" AND {self.value('bool', scope, 1)}") if self.chance(0.3) else ""
        return Query(f"SELECT {first} FROM ({seed.text}) seed {self.pick(['UNION', 'UNION ALL'])}"
                     f" SELECT {step} FROM {text} WHERE {rounds} < 2{where}", [*kinds, "int"], scope.rows)

    def select(self, kinds, outer, budget, ends_inexactly=False, is_total=False, grouped_share=0.3, source=None):
        if outer and not is_total and self.chance(0.04):
            scope = Scope([], outer, 1, budget)
            values = [self.value(kind, replace(scope, columns=outer), 1) for kind in kinds]
            return Query(f"SELECT {named(values)}" + piece(f" WHERE {self.value('bool', scope, 1)}"), kinds, 1)
        text, scope = source or self.from_where(outer, budget)
        if is_total or self.chance(grouped_share):
            clauses, scope = self.grouping(scope, is_total)
            text += clauses
        windows = Windows(self, scope)
        if self.chance(0.2):
            scope = replace(scope, window=windows.call)
        values = [self.value(kind, scope, self.pick([0, 1, 1, 2])) for kind in kinds]
        if scope.group and not scope.columns:
            values[0] = f"CASE WHEN count(*) >= 0 THEN {values[0]} END" if self.chance(0.3) else self.aggregate(kinds[0], scope.group)
        if ends_inexactly:
            values.append(piece(self.inexact(scope), "NULL::FLOAT8"))
        text += windows.clause()
        if ends_inexactly:
            return Query(f"SELECT {named(values)}{text}", kinds, scope.rows, ends_inexactly=True)
        if self.chance(0.05) and not is_total:
            keys = self.random.sample(range(len(kinds)), self.random.randint(1, len(kinds)))
            distinct = f"DISTINCT ON ({', '.join(f'c{key}' for key in keys)})"
            return Query(f"SELECT {distinct} {named(values)}{text}{self.order_by(kinds, keys)}", kinds, scope.rows, True)
        return Query(f"SELECT {piece('DISTINCT ' * self.chance(0.1))}{named(values)}{text}", kinds, scope.rows)

    def from_where(self, outer, budget):
        text, columns, rows = self.joins(outer, budget, self.pick([1, 1, 1, 2, 2, 2, 3, 4]))
        scope = Scope(columns, outer, max(rows, 1), budget)
        conditions = [self.link(columns, outer) for _ in range(self.pick([0, 1, 1, 1, 2]) if outer else 0)]
        if outer and self.chance(0.15):
            conditions[:1] = [self.pick([self.band, self.alternatives])(columns, outer)]
        conditions += [self.value("bool", scope, self.pick([1, 1, 2])) for _ in range(self.pick([0, 0, 0, 0, 1, 1, 1, 1, 2]))]
        connective = " OR " if self.chance(0.2) else " AND "
        return f" FROM {text}" + piece(f" WHERE {connective.join(conditions)}" if conditions else ""), scope

    def joins(self, outer, budget, items, is_whole=True):
        text, columns, rows = self.from_item(outer, budget)
        for number in range(1, items):
            join = self.pick(JOINS)
            is_lateral = join not in ("RIGHT JOIN", "FULL JOIN") and self.may_nest() and self.chance(0.2)
            left = budget / max(rows, 1)
            if is_lateral:
                right, added, more = self.derived(columns + outer, left, "LATERAL ")
            elif self.chance(0.1):
                right, added, more = self.joins(outer, left, 2, is_whole=False)
                right = f"({right})"
            else:
                right, added, more = self.from_item(outer, left * 2)
            scope = Scope(columns + added, outer, max(rows * more, 1), budget, subqueries=join != "FULL JOIN")
            condition = "" if join == "CROSS JOIN" else f" ON {self.join_condition(columns, added, scope)}"
            if join == "FULL JOIN":
                # PostgreSQL insists on an equality, so its copy gets one that always holds.
                zeros = [f"({side[0][0]} IS NULL)::INTEGER * 0" for side in (columns, added)]
                condition = f" ON ({condition.removeprefix(' ON ')}){POSTGRES_ONLY.format(f'AND {zeros[0]} = {zeros[1]}')}"
            if join == "CROSS JOIN" and number == items - 1 and is_whole and self.chance(0.5):
                join = ","
            if condition and number == 1 and (shared := self.shared_columns(columns, added)) and self.chance(0.15):
                condition, added = f" USING ({shared[0]})", added + [shared] * (items == 2 and not outer and budget == ROW_BUDGET)
            text += piece(f" {join} {right}{condition}")
            columns, rows = columns + added, max(rows, more, rows * more / (2 if condition else 1))
        return text, columns, rows

    def shared_columns(self, left, right):
        left, right = ([(text.partition(".")[2], kind) for text, kind in side] for side in (left, right))
        names = [name for name, _ in left + right]
        return self.pick([column for column in left if column in right and names.count(column[0]) == 2] or [None])

    def join_condition(self, left, right, scope):
        terms = [self.link(left, right) for _ in range(self.pick([1, 1, 1, 2]))]
        if self.chance(0.25):
            terms = [self.pick([self.band, self.band, self.alternatives])(left, right)] + terms[1:]
        terms += [self.value("bool", scope, 1)] * self.chance(0.35)
        return (" OR " if self.chance(0.07) else " AND ").join(terms)

    def alike(self, left, right, count):
        """A kind, and that many values of it from each side."""
        kind = self.pick(left)[1]
        return kind, *([self.pick([text for text, its in side if its == kind] or [self.constant(kind)]) for _ in range(count)]
                       for side in self.random.sample([left, right], 2))

    def band(self, left, right):
        """Inequalities that a join can search by."""
        kind, (a, b), (c, d) = self.alike(left, right, 2)
        less, more = self.pick(["<", "<="]), self.pick([">", ">="])
        forms = [f"{a} BETWEEN {c} AND {d}", f"{a} {less} {c} AND {b} {more} {d}", f"{a} {less} {c} AND {b} {less} {d}"]
        margins = {"int": ["0", "1", "3", "(-2)"], "dec": ["0.5", "0.01", "(-1.00)"], "float": ["0.5", "2"], "date": ["1", "31"],
                   "moment": ["INTERVAL '1 day'", "INTERVAL '1 month'", "INTERVAL '1 microsecond'"]}
        if kind in margins:
            margin = self.pick(margins[kind])
            forms += [f"{a} {more} {c} AND {a} {less} {c} + {margin}", f"{a} - {c} {less} {margin} AND {a} {more} {c}",
                      f"{a} - {c} {more} {margin}", *[f"abs({a} - {c}) {less} {margin}"] * (kind != "moment")]
        return piece(f"({self.pick(forms)})", "TRUE")

    def alternatives(self, left, right):
        """An OR whose every term is a key."""
        _, (a, b), (c, d) = self.alike(left, right, 2)
        one, other = self.link(left, right), self.link(left, right)
        forms = [f"{a} IN ({c}, {d})", f"{a} = {c} OR {one}", f"{one} OR {other}", f"{a} = {c} OR {b} = {d} AND {one} OR {other}",
                 f"{a} = {c} OR {c} IS NULL AND {a} IS NULL"]
        return piece(f"({self.pick(forms)})", "TRUE")

    def from_item(self, outer, budget):
        """Its text, its columns and its rows."""
        alias = f"t{next(self.numbers)}"
        fitting = [(name, query) for name, query in self.common_tables if query.rows <= budget * 4]
        if fitting and self.chance(0.7):
            name, query = self.pick(fitting)
            return f"{name} {alias}", columns_of(alias, query.kinds), query.rows
        if self.may_nest() and self.chance(0.3):
            return self.derived(outer, budget)
        if self.chance(0.03):
            kinds, scope = self.kinds(), Scope(outer, subqueries=False)
            rows = [", ".join(self.value(kind, scope, 0) for kind in kinds) for _ in range(3)]
            names = ", ".join(f"c{number}" for number in range(len(kinds)))
            return f"(VALUES ({'), ('.join(rows)})) {alias}({names})", columns_of(alias, kinds), 3
        if self.chance(0.03):
            scope = Scope(outer, subqueries=False)
            call = self.fill(self.pick(["generate_series(0, {int} % 5)", "unnest(ARRAY[{int}, {int}])"]), scope, 0)
            return f"{call} {alias}(c0)", columns_of(alias, ["int"]), 5
        return self.table(budget)

    def table(self, budget):
        fitting = [name for name, rows in SIZES.items() if rows <= max(budget, 7)]
        name = self.pick(fitting + fitting[2:] * 7)
        if self.wants_vast and budget >= VAST_ROWS:
            name, self.wants_vast = "vast", False
        return *self.named_table(name), self.sizes[name]

    def derived(self, outer, budget, prefix=""):
        query, alias = self.query(self.kinds(), outer, budget), f"t{next(self.numbers)}"
        return f"{prefix}({query.text}) {alias}", columns_of(alias, query.kinds), query.rows

    def grouping(self, rows, is_total):
        """GROUP BY and HAVING, and the scope after them."""
        keys = [self.group_key(rows) for _ in range(0 if is_total else self.pick([0, 1, 1, 1, 2, 2, 3]))]
        keys = list(dict.fromkeys(keys))
        texts, scope = [text for text, _ in keys], replace(rows, columns=keys, group=rows, rows=rows.rows if keys else 1)
        clause = f" GROUP BY {', '.join(texts)}" if keys else ""
        if keys and self.chance(0.25):
            sets = [texts] + [self.random.sample(texts, self.random.randint(0, len(texts))) for _ in range(2)]
            listed = ", ".join(f"({', '.join(keys)})" for keys in sets)
            clause = " GROUP BY " + self.pick([f"ROLLUP ({', '.join(texts)})", f"CUBE ({', '.join(texts)})",
                                               f"GROUPING SETS ({listed})", f"{texts[0]}, ROLLUP ({', '.join(texts)})"])
            scope = replace(scope, columns=[*keys, (f"GROUPING({', '.join(texts)})", "int")], rows=scope.rows * 2)
        return clause + piece(f" HAVING {self.value('bool', scope, 1)}" if self.chance(0.25) else ""), scope

    def group_key(self, rows):
        column, kind = self.pick(rows.columns)
        if self.chance(0.7):
            return column, kind
        if self.chance(0.15) and rows.subqueries and self.may_nest():
            return piece(self.subquery_value(kind, replace(rows, outer=[])), null(kind)), kind
        return self.pick([(f"({column} IS NULL)", "bool"), (f"coalesce({column}, {self.constant(kind)})", kind),
                          (f"({column} > {self.constant(kind)})", "bool"), (f"({column} IS NULL)::INTEGER", "int"),
                          *[(f"({column} / 2 + 1)", kind), (f"({column} % 3)", kind)] * (kind == "int")])

    def inner(self, scope):
        """What a subquery in `scope` may read, and its budget."""
        return scope.visible_inside() if self.chance(0.75) else [], scope.budget / max(scope.rows, 1)

    def subquery_value(self, kind, scope):
        outer, budget = self.inner(scope)
        self.queries_left -= 1
        if self.chance(0.55):
            return f"({self.select([kind], outer, budget, is_total=True).text})"
        if self.chance(0.3):
            table, columns, _ = self.table(budget)
            key = self.value("int", Scope(outer, subqueries=False), 1)
            return f"(SELECT {self.value(kind, Scope(columns, outer), 1)} FROM {table} WHERE {columns[0][0]} = {key})"
        query = self.query([kind], outer, budget)
        if self.chance(0.15):
            return f"(ARRAY(SELECT * FROM ({query.text}) listed{self.order_by([kind])}))[{self.pick('123')}]"
        text = f"SELECT * FROM ({query.text}) first" if query.is_ordered else query.text
        return f"({text}{self.order_by([kind])} LIMIT 1{self.pick(['', '', ' OFFSET 1'])})"

    def subquery_test(self, scope):
        outer, budget = self.inner(scope)
        if self.chance(0.03):
            return self.fill("({int} {compare} ALL (array_append(ARRAY[{int}::BIGINT], {int}::BIGINT)))", scope, 0)
        if self.chance(0.35):
            return self.fill("({not}EXISTS ", scope, 0) + f"({self.query(self.kinds(), outer, budget).text}))"
        kinds = [self.kind_in(scope) for _ in range(self.pick([1, 1, 1, 1, 2]))]
        test = self.pick(["{not}IN"] * 2 + ["{compare} ANY", "{compare} ALL"] * (len(kinds) == 1))
        row = ", ".join(self.value(self.comparable(kind), scope, 0) for kind in kinds)
        return f"(({row}) {self.fill(test, scope, 0)} ({self.query(kinds, outer, budget).text}))"


class Windows:
    """The window calls of one SELECT. Only one may count rows: two could number identical rows differently."""

    def __init__(self, queries, scope):
        self.queries, self.scope, self.may_count_rows = queries, replace(scope, subqueries=False), True
        self.definitions = []

    def clause(self):
        return f" WINDOW {', '.join(self.definitions)}" if self.definitions else ""

    def call(self, kind):
        make, scope = self.queries, self.scope
        keys = [make.fill("{any}", scope, 0) for _ in range(make.pick([0, 1, 1, 2]))]
        partition = piece(f"PARTITION BY {', '.join(keys)} " if keys else "")
        order = [make.fill("{any}{direction}", scope, 0) for _ in range(make.pick([1, 1, 2]))]
        aggregate = make.pick(AGGREGATES.get(kind, []) + ANY_AGGREGATE * (kind != "bool"))
        template = aggregate.replace("{distinct}", "").replace("{filter}", "{filter} <over>")
        # This takes the square of a partition's rows if its frame moves.
        if kind == "int" and scope.rows < ROW_BUDGET / 10 and make.chance(0.15):
            template = WINDOWED_DISTINCT_COUNT + "{any}){filter} <over>"
        if self.may_count_rows and make.chance(0.45):
            self.may_count_rows = False
            ids = [text for text, _ in scope.columns if text.endswith(".id")] if not scope.group else []
            order += ids + [text for text, _ in scope.columns if text.partition(".")[0] + ".id" not in ids]
            frame = self.frame("ROWS", "0123")
            template = make.pick([template] * 4 + ["row_number() <over>", "ntile({positive}) <over>"] * 2 * (kind == "int") + [
                f"{call} <over>" for call in ["lag({same})", "lead({same}, {count})", "lag({same}, {positive}, {same})",
                                              "first_value({same})", "last_value({same})", "nth_value({same}, {positive})"]])
        elif make.chance(0.3):
            key, offsets = make.pick([("int", "0123"), ("dec", ["0.5", "1", "2.25"]), ("float", "012"),
                                      (make.pick(["date", "moment"]), ["INTERVAL '1 day'", "INTERVAL '1 month'"])])
            order, frame = [make.fill(f"{{{key}}}{{direction}}", scope, 0)], self.frame("RANGE", offsets)
        elif kind == "int" and make.chance(0.4):
            template, frame = make.pick(["rank() <over>", "dense_rank() <over>", "floor(cume_dist() <over> * 64)::BIGINT",
                                         "floor(percent_rank() <over> * 64)::BIGINT"]), ""
        else:
            order, frame = make.pick([([], ""), (order, ""), (order, self.frame("GROUPS", "012"))])
        if frame and "{filter}" in template and make.chance(0.2):
            frame += piece(f" EXCLUDE {make.pick(['CURRENT ROW', 'GROUP', 'TIES'])}")
        over = f"OVER ({partition}{'ORDER BY ' * bool(order)}{', '.join(order)}{piece(frame)})"
        if make.chance(0.15):
            name = f"v{next(make.numbers)}"
            self.definitions.append(over.replace("OVER", f"{name} AS", 1))
            over = f"OVER {name}"
        return make.fill(template, scope, 0, kind).replace("<over>", over)

    def frame(self, units, offsets):
        pick = self.queries.pick
        bounds = ["UNBOUNDED PRECEDING", "{} PRECEDING", "CURRENT ROW", "{} FOLLOWING", "UNBOUNDED FOLLOWING"]
        start = pick(range(4))
        end = pick(range(max(start, 1), 5))
        return f" {units} BETWEEN {bounds[start].format(pick(offsets))} AND {bounds[end].format(pick(offsets))}"
