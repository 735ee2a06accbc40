# Admission by deadlines

**Decision.** Queries of about one size form a line. A newcomer waits while those that have begun are delayed by a quarter of
their time limits. It is refused once it has waited for half of its own limit, and the line's pace over that time shows
that it cannot end in the rest. Without a deadline a line never closes. The code is in `scheduler/src/admission`.

## The problem

450 users sent a join at 60% of capacity, with a `statement_timeout` of 3 s and three tries. After 10 s at three times the capacity,
the cluster answered nothing for as long as the run lasted. Fair sharing advances all queries together, so all missed their limit, and
their retries kept the load above capacity.

## Options that were only reasoned about

| Option | Why not |
|---|---|
| A number of places | Right for one size of query on one size of cluster. Sixteen had shut out a 17th user for hours |
| CoDel over all queries | Forty long queries are a standing queue for ever, and a short newcomer, which sharing serves at once, would be held for them. Hence a line for each size |
| Refuse by predicted cost | The scheduler's first guess is often ten times off. Here a guess only chooses the line, and the line learns what its queries cost |
| Delay alone closes the line | A burst has no past: 300 queries are in before any delay shows. So the work that is in sight closes it too, though it never refuses |
| Refuse on arrival | Clients that try again at once would have the coordinator plan as fast as it can |

## What each step gained

In `scheduler/tests/scheduler/overload.rs`: the part of the cores' time that went into answers during the last 8 s of the spike.
The guess at a query's cost is a tenth of the truth. The first two rows ran on the two lanes, and the rest on one rule for sharing.

| | 0.3 s of CPU, 4 cores | 2 s, 4 cores | 0.1, 0.4 and 1.6 s, 8 cores | 1 and 20 s, 60 cores |
|---|---|---|---|---|
| Count the work of queries that have a task waiting | 0.90 | 0.31 | | |
| Count all that have begun, since slots outnumber cores | 0.96 | 0.88 | 0.66 | 0.66 |
| The same under the new sharing | 0.98 | 0.69 | | |
| Those that have waited a quarter of their limit, not half, go behind fresh ones | 0.98 | 0.94 | 0.73 | 0.68 |
| *Dropped:* a line waits for a larger query that is late | 0.98 | 0.94 | 0.80 | 0.75 |
| *Dropped:* lines share one allowance, and a closed line loses its turn | 0.98 | 0.94 | 0.82 | 0.76 |
| **Lines share one allowance, and wait for the least served** | 0.98 | 0.94 | **0.87** | **0.95** |
| No deadlines told | under 0.3 | | 0.17 | 0.08 |

Until the last step, a mix's largest queries began and then timed out, since small ones outweigh them: 0 to 3 were answered, and then 9 and 12.
The price is that small queries get only an equal part of an overloaded cluster. With four sizes from 0.03 to 1.9 s on 4 cores the figure is 0.77, as it was before that step.


**A wrong guess.** At first a line measured all its queries against the shortest limit in it. By reading, one user's crowd without deadlines
would then keep another user's query from beginning, though sharing would serve it at once. Now each counts by its own limit. The figures above did not change.

## Real processes

Four workers of one core, the coordinator and the clients shared four cores of a busy machine, in the dev profile. Each row is one run, and every answer was right.
The figures are answers over the capacity that the run measured first, in periods of 5 s. The calm load is 0.6.

| | During the spike | 10 s after it | Timeouts | Last error after it |
|---|---|---|---|---|
| Before | 0.11, 0 | 0 | 1,688 | Never ended |
| The first row above | 0.67, 0.49 | 0.67 | 50 | 8.9 s |
| The second row, twice | 0.77, 0.72; 0.86, 0.77 | 0.61; 0.59 | 17; 13 | 7.6 s; 7.0 s |
| The last step | **0.86, 0.84** | 0.59 | 0 | 5.9 s |
| … with all users under `max_queries = 6` | 0.89, 0.82 | 0.75 | 0 | 6.9 s |
| … with the store paused for 5 s, and no spike | 0, then 0.75 | 0.58 | 14 | None |
| Each by its own limit, twice | 0.90, 1.27; 1.20, 1.47 | 0.60; 0.62 | 1; 0 | 6.0 s; 3.2 s |

The last two runs measured half of the usual capacity, because of other work on the machine, so their spike was milder and they flatter.
A release build of ce04fa2a, in one run on six cores, had 0.89 to 0.99 during the spike and 0.60 after it, with its last error 5 s after the spike. On eight cores, a short query beside 15, 16 and 40 long ones took 0.85, 0.85 and 0.83 of its fair time.
In the spike no core was idle. The coordinator took 0.6 to 0.8 of a core, against 0.2 when calm, to plan queries that it then refused.

Beside 15, 16 and 40 users' long queries, one of 3.4 s took 0.45, 0.44 and 0.54 of its time with even shares, and never queued.
With 30, 300 and 950 clients without deadlines that never pause, the interactive mix ran 262, 331 and 349 a second, against 237, 320 and 273 before. None was refused.
Both of those include the new rule for sharing.

## The rest

- **Workers that are lost or starting.** Nothing is refused until the active cores have stayed within a tenth for 10 s, and for twice the query's wait.
  Lines still close, so what is left of the cluster does useful work, and late queries time out without having started.
- **A wait of under 0.5 s refuses nothing.** At first half of any limit would do, and the check of promises saw three statements with limits near 0.1 s refused
  "after 0.0 s in the queue". The check now allows 53300 only for a statement with a time limit that has waited as long as the promise says.
- **A runaway** reports no CPU until an attempt ends, so it passed for a usual query that was late, and closed its line to every user until its own time was up.
  No waiter began, so none preempted it. The slot time since its last finished task now counts as its cost. Giving the fault simulation's queries time limits found this.
- **Jobs, adopted queries and a statement's later queries** are given no deadline here, so they only wait.
- **A user's large queries** had four places. Now one waits if its user's others would delay it by three times its own time, plus 10 s.
  That is four for equal huge queries and more for smaller ones, and those with no task waiting do not count.
- **`max_queries`** was one first-come queue, which under overload let each query in just as its time ran out. It now refuses a query that has
  less than twice the usual stay left. Members take turns because each may have only one query in that queue.
- **A role's memory** limits what is granted at once, and makes tasks wait. A limit for each query would have failed queries that can spill, and bounded nothing for a team.
- **Daily CPU** is a value in the catalog's root, so it is fenced and replicated as any commit is. It is saved every 5 s while it changes, when it runs out, and at a clean stop.
  Running queries are stopped too, or one endless query would make the budget meaningless.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

### Limits of roles

Limits hold for every member of the [role](../docs/security.md#rights), `max_queries`, `max_memory_mib` and `max_daily_cpu_seconds` for all members together, and can be set on a single user too. Of several, the strictest counts.
Queries that one session has open together count as one. One task may always run, and a duplicate or a task that has run out of memory may pass `max_memory_mib`.
`system.roles.cpu_seconds_today` shows what a budget has spent. A crash of the coordinator forgives the last 5 s.

A user's team is their role with the highest floor, or else the highest weight. It shares the cluster as one, and what it leaves unused goes to the others.
Queries are booked under that role, or else under the first by name that the user was granted. This is every team's bill:

### Why a query waits

| Value | It waits for |
|---|---|
| `slots` | Its share of the workers |
| `overload` | Queries of its size that have begun, and have a time limit to meet. If it has one too and cannot end within it, it gets 53300 before it starts |
| `own queries` | Its user's other large queries |
| `max_queries`, `max_memory_mib` | Room under that limit of a role. `max_queries` refuses as `overload` does |
| `many files`, `full queue` | Its turn among queries over many files; for a job, room under `--max-queries` |
| `shared run` | An [identical query](../docs/reuse.md) |
| `workers`, `store`, `client` | Any worker; a store that is away; its client, to read on |

Nothing is refused for being late while workers are lost or starting. `progress` is the part of the work that is done. `seconds_left` is an estimate, and null while much of the rest is unknown.
