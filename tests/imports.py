"""Finds the import cycles among the files of each crate. `python tests/imports.py CRATE` prints that crate's, with their edges.

A file imports the file that defines a name, whichever modules pass that name on with `pub use`. Tests are left out.
"""
import re
import sys
from pathlib import Path

CRATES = Path(__file__).parent.parent / "crates"
NO_CODE = re.compile(r'//[^\n]*|r(#*)".*?"\1|"(?:[^"\\]|\\.)*"|\'"\'|^#\[cfg\(test\)\]\nmod \w+ \{.*', re.S | re.M)
USE = re.compile(r"^\s*(pub(?:\(\w+\))? )?use ([^;]+);", re.M)
INLINE_PATH = re.compile(r"\b(?:crate|super)(?:::\w+)+")


def leaves(tree):
    """Yields the path and the local name of each leaf of a `use` tree."""
    prefixes, path, name = [()], (), ""
    for token, alias in re.findall(r"(\w+|[{},*])(?:\s+as\s+(\w+))?", tree + ","):
        if token == "{":
            prefixes.append(path)
        elif token in ",}":
            if len(path) > len(prefixes[-1]):
                leaf = path[:-1] if path[-1] == "self" else path
                yield leaf, name or leaf[-1]
            if token == "}":
                prefixes.pop()
            path = prefixes[-1]
        else:
            path, name = (*path, token), alias


class Crate:
    def __init__(self, name):
        source = CRATES / name / "src"
        self.files, self.names, self.paths = {}, {}, {}
        for file in source.rglob("*.rs"):
            parts = file.relative_to(source).with_suffix("").parts
            module = parts[:-1] if parts[-1] == "mod" or parts in [("lib",), ("main",)] else parts
            code = NO_CODE.sub("", file.read_text())
            uses = [(is_passed_on, *leaf) for is_passed_on, tree in USE.findall(code) for leaf in leaves(tree)]
            self.files[module] = str(file.relative_to(source))
            self.names[module] = {name: path for _, path, name in uses}
            self.paths[module] = [path for is_passed_on, path, _ in uses if not is_passed_on]
            self.paths[module] += [tuple(path.split("::")) for path in INLINE_PATH.findall(USE.sub("", code))]

    def definer(self, module, path):
        """The module that defines what `path` means in `module`, or None if that is in another crate."""
        if path[0] not in ("crate", "super", "self") and (*module, path[0]) not in self.files:
            return None
        for part in path:
            if part in ("crate", "super", "self"):
                module = {"crate": (), "super": module[:-1], "self": module}[part]
            elif (*module, part) in self.files:
                module = (*module, part)
            elif part in self.names.get(module, {}) and part != "*":
                return self.definer(module, self.names[module][part])
            else:
                break
        return module

    def imports(self):
        definers = {module: {self.definer(module, path) for path in paths} for module, paths in self.paths.items()}
        return {self.files[module]: {self.files[other] for other in others - {module} if other in self.files} for module, others in definers.items()}


def cycles(imports):
    """The sets of files that each reach all the others, largest first."""
    reach = {}
    for start in imports:
        reach[start], waiting = set(), [start]
        while waiting:
            found = imports[waiting.pop()] - reach[start]
            reach[start] |= found
            waiting += found
    groups = {frozenset(other for other in reach[file] if file in reach[other]) for file in imports}
    return sorted(groups - {frozenset()}, key=len, reverse=True)


if __name__ == "__main__":
    imports = Crate(sys.argv[1]).imports()
    for cycle in cycles(imports):
        print(len(cycle), "files")
        for file in sorted(cycle):
            print(" ", file, "->", *sorted(imports[file] & cycle))
