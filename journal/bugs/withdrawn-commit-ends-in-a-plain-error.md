# A write that had failed shows after `recover`

Wrong answer. Fixed.

**How it showed.** In seed 3289 of the commit simulation, both stores went back to before a write's withdrawal, and an operator accepted them. The checker had been changed to excuse that.

**Cause.** Once the withdrawal had reached both stores, the change was made again as if no disk had ever held it. That try could end in a plain error.

**Fix.** The leader reports every withdrawal as one, and any later error of that change says that it may have been saved. The checker's excuse is gone. It still demands that a withdrawn write stays hidden while a store has its withdrawal.

**Wrong guess.** Marking the error in the ledger alone failed commits that only needed a later date. The outermost loop of tries marks it.

**Cost.** A statement that loses a conflict after its withdrawal fails with 58030, and is not run again. So [it now goes ahead of its rivals](withdrawn-commit-loses-to-a-later-one.md).

**Test.** `tests/test_witnesses.py::test_a_change_that_is_refused_after_its_withdrawal_may_have_been_saved`.

**Found by** the commit simulation, and again by the outside review of known issues at a3f88f76.
