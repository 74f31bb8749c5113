# Evaluating 1,000 rules per path

Rules are evaluated inside the apply of every commit (retention, residency, durability) and for every file of a scan.
The target is 500,000 paths/s with 1,000 rules. Figures are from `BenchmarkEvaluate1000Rules`, on one core of a shared
32-core machine, for paths of depth 8. "Anchored" rules name a show. "Unanchored" ones start with `/**` or `/shows/*`,
so no literal prefix rules any of them out.

| Option | Anchored, paths/s | Unanchored, paths/s |
| --- | --- | --- |
| `doublestar.Match` for each rule | 6,400 | 1,800 |
| One automaton over path segments; wildcard edges indexed by their longer literal end | 755,000 | 269,000 |
| The same, with `prefix*suffix` segments compared directly | 944,000 | 400,000 |

The glob library still matches each remaining wildcard segment, so the syntax is the library's. Braces are expanded
first, because an alternative may contain a slash. A lazily built deterministic automaton would be faster, but its cache
is shared mutable state whose size depends on the paths, inside a function that must be pure. It was not built: a scan
carries the automaton's state for a directory (`Scope`) and so pays for one segment per file, not eight.

Segments with no literal end (`*a*`) are still tried one by one, so a thousand of those under `/**` would be slow.

## Decisions about the language

- `/a/**` does not match a regular file called `/a`, unlike in the library. Otherwise `/shows/heron*/**` confines the
  file `/shows/heron.txt` by its name, and residency is no longer a property of the directory.
- The parser walks the YAML tree instead of decoding into a struct. A struct cannot tell `confine_to:` with its list
  deleted from no residency at all, and that mistake would publish an embargoed show.
- A blank file is refused. The first version accepted it as "no rules", which let a truncated file withdraw everything.
- Checking residency rules in pairs is not enough: three exclusions can leave one location where any two leave two. The
  check searches the sets of mutually overlapping rules, and only while each further rule narrows the result.
