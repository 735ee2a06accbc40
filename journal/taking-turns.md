# Taking turns with long tasks

**Decision.** Slots beyond a user's or a query's share are taken back after 3 s, as before. Any other attempt is stopped by one rule.
The older half of the attempts runs on. One in the younger half yields to a waiting task once it has run for 30 s, and four times as long as that task is known to need.

## The problem

An attempt cannot be suspended, since it holds memory, so stopping it loses its work. Four rules stopped attempts within their share: a short query's last resort, a claim's deadline,
starvation after 30 s, and an overdue query after 60 s. Each had its own idea of what to spare, and each overrode another's.

On an overloaded machine, eight queries of one long task each shared four slots. One lost 83 s to the claim of an ordinary task, then ran eight more times, and had not ended after 240 s.
A model then showed a true hang. While a user sent more tasks of 20 s than the cluster could do, that user's three tasks of 300 s did not all end in 20,000 s. One was stopped 2,503 times.

## What no rule can do

Take 25 queries of one task each on six slots. One ends after 300 s and the others never do. Until a task has run for 300 s without a break, the scheduler sees
the same events whichever that one is. So let it be the task that gets such a run last. It ends no sooner than 25 × 300 / 6 = 1,250 s, even if the scheduler knows the 300 s.
One that does not know must try ever longer turns, and pays a few times that. We had listed a limit of 900 s as an open bug. Only `statement_timeout` or `max_seconds` can give it.

## Options

The figures are seconds in the scheduler's own model (`sharing.rs`), which has no noise. Each cell has when the last long task ended, and in brackets the work that the long tasks lost.
A stream is a query of 4 CPU s every 10 s, from the same user. The options differ in what is spared from a task that has itself proved long.

| | The four rules (272f9ed1) | Nothing | The oldest attempt | **The older half** |
|---|---|---|---|---|
| 8 tasks of 100 s, 4 slots | 416 (684) | 291 (215) | 291 (215) | 291 (215) |
| The same, and a stream | 564 (1,091) | 343 (318) | 343 (318) | 343 (318) |
| 8 of 300 s, 2 slots, a stream | 2,563 (1,533) | 3,214 (2,572) | 2,394 (1,260) | 2,394 (1,260) |
| 8 of 300 s, 6 slots, a stream | 873 (1,952) | 722 (1,231) | 811 (1,553) | 600 (702) |
| 60 of 300 s, 6 slots, a stream | 12,484 (51,283) | 5,504 (12,482) | 5,424 (11,794) | 4,694 (7,822) |
| The longest wait in that stream | 241 | 1,112 | 869 | 1,000 |
| 3 of 300 s under overload | Over 20,000 | 300 (0) | 300 (0) | 300 (0) |
| One of 40 s after 12 endless queries | 161 | 189 | 466 | 462 |
| One of 300 s after them | 1,563 | 1,552 | 1,993 | 722 |
| One of 300 s among 24 endless, at its worst place | 4,266 | Not finished | 3,165 | 4,837 |

The middle columns are the last with one condition changed, so they have no commits. We chose for finite tasks, which are far more common than endless ones, and for the rule that is easiest to state.

It has a price. New tasks are tried in only half of the slots, so behind sixty long ones that arrive together a query can wait four times as long. The stream's median stayed at 34 s.
The rows with 12 endless queries are mostly luck: over all 25 places the mean went only from 2,910 to 2,687. Queries in the express lane are not affected unless they wait for 30 s.

## What went wrong on the way

- **The younger half may never be enough.** Misjudged short attempts have half a share each, and a large task needs a whole worker. Nine of 8,000 seeds hung. Such a task may stop
  any attempt but one, whose turn doubles each time that it is stopped.
- **Half of one attempt is that attempt.** It lost its protection, and only a script noticed. It now has the doubling turn too.
- **Large tasks wait only 10 s,** since their claim keeps a worker idle. A stream of them could have stopped a task of 15 s for ever, so a try doubles until it reaches 30 s.
- **A large task could cut another query's turn short** after those 10 s. A script noticed, and a turn lasts 30 s again.
- Letting a new task stop at once one that has run long on another worker cut that longest wait from 1,112 to 611 s. The long tasks lost up to 43% more, and we dropped it.

We then drew 150,000 seeds of each kind with lasting faults, and ran those with endless queries and up to four workers. All passed.

Taking back a surplus stays apart from this rule. It stops thousands of attempts in one tick, where a turn looks at every worker for one task.

## Fewer tasks, sooner

[One rule for sharing](one-rule-for-sharing.md) changed the order of turns by chance, and a task of 300 s beside twelve endless queries of two tasks went from 722 to 1,644 s.
The scheduler does know one thing that tells queries apart: how many tasks each has left. So the factor of four now shrinks, down to one, by the ratio of the two queries' tasks left.
An attempt still runs four times as long as its own last try, so every finite task ends.

Each cell has the mean and the worst time of that query, in the model. The first column has 20 times of arrival, and the others four. The drafts used the exact ratio, where the code rounds it down.

| Tasks of each endless query; of ours | 2; 1 | 8; 1 | 1; 1 | 1; 2 |
|---|---|---|---|---|
| Always four | 1,542; 1,908 | 779; 1,225 | 791; 1,650 | 1,114; 1,953 |
| Always one | 6,862; never | 1,161; 1,966 | 2,558; 5,860 | 3,143; 6,160 |
| By the ratio, from 1 to 16 | 1,286; 1,659 | 382; 460 | 791; 1,650 | 3,726; 4,213 |
| **By the ratio, from 1 to 4** | 747; 846 | 556; 636 | 791; 1,650 | 2,638; 3,034 |

The last column is the price: a finite query that has more tasks than the endless ones takes over twice as long. We accept it, since a runaway join seldom has only one task.
Over own tasks of 50 to 600 s, the first two columns' means changed by 0.4 to 1.03 times, and the last by 0.7 to 2.4. Sixty finite queries lost about as much work as before (11,830 s, against 12,173).
