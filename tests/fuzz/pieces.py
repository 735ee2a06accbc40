"""Query text in which each part says what could stand in its place. That is all that shrinking needs."""
import re

OPEN, MIDDLE, CLOSE = "⟦", "¦", "⟧"


def piece(text, simplest=""):
    """Pieces with the same `simplest` form have the same type, and can replace each other."""
    return f"{OPEN}{simplest}{MIDDLE}{text}{CLOSE}" if text else ""


def plain(text):
    return re.sub(f"{OPEN}[^{MIDDLE}]*{MIDDLE}|{CLOSE}", "", text)


def pieces_of(text):
    """Each distinct piece, the longest first."""
    starts, found = [], {}
    for mark in re.finditer(f"[{OPEN}{CLOSE}]", text):
        if mark.group() == OPEN:
            starts.append(mark.start())
        else:
            found[text[starts.pop():mark.end()]] = None
    return sorted(found, key=len, reverse=True)


def replacements(whole):
    simplest, _, text = whole[1:-1].partition(MIDDLE)
    inner = [part for part in pieces_of(text) if simplest and part.startswith(OPEN + simplest + MIDDLE)]
    return [simplest, *reversed(inner[:6])]


def shrink(text, still_fails):
    """A piece is replaced wherever it stands, so that a select list goes on matching its GROUP BY."""
    before = None
    while text != before:
        before = text
        for whole in pieces_of(text):
            if whole in text:
                text = next(filter(still_fails, (text.replace(whole, part) for part in replacements(whole))), text)
    return text
