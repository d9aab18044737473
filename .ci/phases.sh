# Runs commands as named phases, each with its own log, and summarizes them. `.ci/run` sources it.
log_directory=target/ci-logs
rm -rf $log_directory
mkdir -p $log_directory

# Usage: run_phase NAME COMMAND...
# Prints the log at the phase's end, so that concurrent phases do not interleave.
run_phase() {
  local name=$1 start_time=$SECONDS result=passed TIMEFORMAT='%0U + %0S' cpu_times
  echo "Starting $name at $start_time s"
  cpu_times=$({ time "${@:2}" >"$log_directory/$name.log" 2>&1; } 2>&1) || result=FAILED
  {
    flock 3
    printf '%-18s %s in %4d s, from %4d s, with %5d s of CPU time\n' \
      "$name" $result $((SECONDS - start_time)) "$start_time" $((cpu_times)) >&3
    echo "==== $name $result"
    cat "$log_directory/$name.log"
  } 3>>$log_directory/results
  [[ $result == passed ]]
}

# Usage: run_targets MAKE_COMMAND TARGET...
# Runs each target as a phase, in sequence. Fails if any has failed.
run_targets() {
  local target status=0
  for target in "${@:2}"; do
    run_phase "$target" $1 --keep-going "$target" || status=1
  done
  return $status
}

# Prints each phase's duration, and the errors of those that failed. Fails unless all have passed.
summarize_phases() {
  local name result
  echo "==== Summary after $SECONDS s"
  cat $log_directory/results
  while read -r name result _; do
    [[ $result == FAILED ]] || continue
    echo "==== Failures in $log_directory/$name.log"
    grep -aE '^ *(FAIL|ERROR|TIMEOUT|SIG[A-Z]+ |error[:[]|--> |make.*\*\*\*)|: error:' "$log_directory/$name.log" |
      cut -c -240 | awk '!seen[$0]++' || tail -n 5 "$log_directory/$name.log"
  done <$log_directory/results
  local logs=("$log_directory"/*.log)
  (($(grep -c ' passed ' $log_directory/results) == ${#logs[@]}))
}
