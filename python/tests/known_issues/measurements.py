"""Measures of work that do not grow with the load of the machine."""

import psutil


def get_cpu_seconds(process):
    return sum(psutil.Process(process.child.pid).cpu_times()[:2])


def measure_cpu_seconds(process, function, call_count):
    """Return the CPU time that `process` uses during `call_count` calls of `function`."""
    start_seconds = get_cpu_seconds(process)
    for _ in range(call_count):
        function()
    return get_cpu_seconds(process) - start_seconds
