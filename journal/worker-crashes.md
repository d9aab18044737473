# Telling a task that ends its workers from preemption

## Problem

A closed connection does not say why it closed. One task with a bad input must fail its build after a few workers, but a fleet that loses 100 of 400 workers every few seconds must fail none. Counting a task's disconnects cannot do both: with a limit of 32, the simulation lost 172 workers to one task, and also failed a healthy build whose tasks take 20 s.

## Options

| Option | Result |
| --- | --- |
| A lower limit | A task that spans a preemption is lost with a chance of 1/4, so thousands of tasks reach any small limit. Not built. |
| Counting only quick deaths | A task that runs out of memory takes minutes. Not built. |
| Counting a loss only if no other worker disconnected | Two bad tasks clear each other forever, and a wrong memory limit makes all tasks bad. Not built. |
| The same, but ignoring workers whose tasks have all lost two workers | It failed the healthy build after 40 s: when tasks are long, nearly all have lost two. |
| The same, to choose a task for an experiment | Alone, it failed a healthy build in one rolling restart: a lost task moves to the oldest idle worker, which a rollout restarts next. |
| A message on SIGTERM, and the newest worker for a lost task | SIGKILL sends nothing, and a lone worker leaves no choice. Not built. |
| The experiment, counting only workers that reported a crash | Chosen. |

## Decision

Restarts can produce any sequence of closed connections, so only the worker can show a crash. It reports two states:

- **Aborting.** A handler of SIGABRT, SIGSEGV, SIGBUS and SIGILL holds the faulting thread for 500 ms, while other threads tell the leader. This covers a failed allocation and a stack overflow.
- **Over its memory limit.** The kernel's kill cannot be caught. So a thread compares the anonymous resident memory with `--memory-limit`, or with 90% of the machine's or container's memory if that is less, every 50 ms.

A loss in either state is a **crash**. Any other loss counts only toward the limit of 0.5.0: 32, at most one a second.

A task's first loss is retried at once. Each later one is judged after 250 ms, when all connections that closed together have been reported. If a sixteenth of the fleet, or one worker of a small one, disconnected during the attempt without being a suspect, the task's count restarts. A process that connects again has not ended.

After three such crashes the task is **isolated**: it gets a worker to itself, and its build starts nothing else. The other bad tasks then stop ending workers, while a preemption goes on, and now hits idle workers, which clears the whole build. Two isolated attempts that crash their workers in an otherwise quiet fleet fail the build. An attempt that outlives twice the longest lost one clears its task.

A task is a suspect from its first loss. When that took two, each new task of a bad stage cleared the others twice, and one of 30 seeds ended 331 workers. With one, 100 seeds stay within the test's 320. The table below was measured with two, and before workers reported crashes.

The counts are the leader's memory, so a successor starts again. An isolated task of `auto_index` waits for a worker instead of running in the leader. If fewer than four workers existed and none returns, the leader still runs it.

## Kills without a report

The kernel may kill a worker before it has reported its memory. The leader then sees what it sees in a rolling restart whose every step hits the task, and that must fail no build. So no rule can end such a task before it has ended as many workers as the fleet has, or tell it from the restarts of a lone worker.

| Option | Result |
| --- | --- |
| A lower limit than 32 | It fails the rolling restarts of 31 and 50 workers that the simulation tolerates. Not built. |
| Sampling the memory more often | It only narrows the interval, and a host that runs out of memory kills workers within their limits. Not built. |
| Counting the losses that spare an idle worker | Chosen. |

A loss is **selective** if another worker that could run the task was idle at its start, and no unrelated worker disconnected during it. Random kills cause that with a probability of at most a half. An isolated attempt fails the build after 10 such losses in a row, or one more than the fleet's size if that is higher. A task is isolated two losses before it could reach that number, which also leaves workers of a busy fleet idle.

A lost task goes alternately to the oldest and to the newest idle worker. It used to stay with the newest, and so followed a host whose worker kept restarting.

## Measured

In the simulation, with workers that are restarted:

| Case | Workers ended | With the limit of 32 |
| --- | --: | --: |
| One bad task; 1, 4 or 400 workers | 6 | 172 to 175 of a fleet of 1 |
| 200 bad tasks, 8 workers | 50 to 58 | 291 to 295 |
| 200 bad tasks that take 0.5 to 2 s, 20 workers | 175 to 262 | Not run |
| 80 preemptions of 100 of 400 workers, tasks of 20 s or 60 s | 8,000; committed | Failed, with 20 s |
