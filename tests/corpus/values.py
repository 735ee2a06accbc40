"""Compares values as text. Numbers are compared by value, since PostgreSQL's numeric has no fixed scale."""
import re
from decimal import Decimal

NUMBER = re.compile(r"-?\d+(\.\d+)?(e[-+]?\d{1,4})?")


def same_value(left, right, absolute=1e-16):
    if left == right or left is None or right is None:
        return left == right
    if left.startswith(("{", "(")) and left.count(",") == right.count(","):
        elements = [re.split("[{}(),]", array) for array in (left, right)]
        return len(elements[0]) == len(elements[1]) and all(map(same_value, *elements))
    if not (NUMBER.fullmatch(left) and NUMBER.fullmatch(right)):
        return False
    relative = Decimal("1e-12" if re.search("[.e]", left + right) else 0)
    return abs(Decimal(left) - Decimal(right)) <= max(Decimal(absolute), abs(Decimal(right)) * relative)


def same_rows(left, right):
    return len(left) == len(right) and all(
        len(ours) == len(theirs) and all(map(same_value, ours, theirs)) for ours, theirs in zip(left, right))


def in_order(rows):
    def key(value):
        return (float(f"{float(value):.9g}"), "") if value and NUMBER.fullmatch(value) else (0.0, repr(value))
    return sorted(rows, key=lambda row: ([key(value) for value in row], repr(row)))
