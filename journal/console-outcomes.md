# The console says only what it knows

**Problem.** The editor cancelled by closing its request, and then said "Cancelled." In 8 of 13 tries the `INSERT` had committed.
A list's Cancel button came to stand for another user's query when the rows moved. A cancelled query showed 0.2 s of CPU in `system.history` for 121 s of work.

**A write's outcome comes only from the run's own answer.** The page names its run in a header, and cancels it by a second request, as PostgreSQL's clients do.
The cancel may overtake the run, so the page repeats it until the answer comes. Without an answer it says that the outcome is not known.

- Closing the request and always saying "may have committed" is true, but tells the user nothing.
- Cancelling by query id does not work: the page learns the id only with the answer, and a statement may have none or several.

**What is clicked does not move.** Run and Cancel each have a place, and the second half of a double click is ignored. A list keeps its order while the pointer is over it.
A button is replaced when another row takes its place, and takes no click for 0.7 s, which covers the keyboard and a touch screen.
A dialog that names the query would also do, but costs every cancel a click, and people learn to confirm unread.

An error used to select the word at fault. Once Run obeyed the selection, that would have run one word, and ending the selection would have run the whole text. So an error leaves it alone.

**Heartbeats carry each running attempt's CPU time.** It had been reported only as an attempt ended, which is after a cancelled statement enters the trail.
The trail's figure now lacks only what was used since the last heartbeat, and a lost worker's time counts too.
Holding the event back until the attempts have stopped would be exact, but would mend no view of a running query, and would make the trail wait for a silent worker.
