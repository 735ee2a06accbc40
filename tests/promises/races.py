"""Writes that are cancelled at about the moment of their commit. One that is told 57014 must not land, however late the cancel came."""
import time

from .protocols import CANCELS, Manner
from .workload import Workload, empty_table, small_append

LONGEST_AIM_S = 2


class Racer(Workload):
    """For each kind of statement, it cancels sooner after one that landed, and later after one that did not."""

    def __init__(self, rng, scratch):
        super().__init__(rng, scratch)
        self.aims_s = {"append": 0.05, "create": 0.01}

    def next(self, number):
        time.sleep(self.rng.uniform(0, 0.5))
        statement = self.rng.choice([small_append, small_append, empty_table])(number)
        statement.manner = Manner(self.rng.choice(["cancel", "timeout", "drop", *CANCELS]), self.aims_s[statement.kind])
        return statement

    def hear(self, statement, answer):
        factor = 1 / 1.5 if answer.complete else 1.5
        self.aims_s[statement.kind] = min(self.aims_s[statement.kind] * factor, LONGEST_AIM_S)
