# Two readers of a sorted `WITH` disagree about its ties

Wrong answer. Fixed.

**How it showed.** `LIMIT n` and `OFFSET n` over one sorted common table expression together had 50,000 of 600,000 rows twice, and
lacked as many.

**Cause.** The rows were shared without an order. Each reader sorted them for itself, and a distributed sort settles ties by
chance.

**Fix.** A definition that may be read more than once numbers its rows, and readers sort by that number. If no reader can tell the
order, the numbering is pruned.

**Cost.** If one of several readers goes by the order, the definition is sorted in full, even for a `LIMIT`, and the readers'
filters stay above it.

**Test.** `tests/test_one_meaning.py::test_readers_of_a_sorted_with_agree_on_the_order_of_its_ties`

**Found by** the outside review of 5eb2023.
