add_twinstore_test(lab twinstore_lab_drills)
add_dependencies(lab_test twinstore twinstore-lab)

# Short drills check correctness only: the gap bound is the 30 s that the product promises, and the load
# follows the machine's size.
include(ProcessorCount)
ProcessorCount(cpu_count)
math(EXPR drill_rate "25 * ${cpu_count}")
if(drill_rate GREATER 400)
  set(drill_rate 400)
endif()
set(drill_min_success 0.5)

function(add_drill_test name)
  add_test(NAME Drill.${name} COMMAND ${LAB_TEST_LAUNCHER} $<TARGET_FILE:twinstore-lab> drill ${ARGN}
    --rate ${drill_rate} --connections 40 --workload-threads 1 --data-mb 5 --volumes 4
    --nodes-per-site 3 --disk-groups 3 --phase-duration 2 --max-gap 30 --min-success ${drill_min_success}
    --wait-timeout 180)
  set_tests_properties(Drill.${name} PROPERTIES PROCESSORS 3 COST 40 TIMEOUT 900 LABELS drill)
  if(name MATCHES "^(chaos|resync|rebuild-storm|report-totals)")
    set_tests_properties(Drill.${name} PROPERTIES COST ${LONG_TEST_COST})
  # These overload their clusters, or allow no request to fail.
  elseif(name MATCHES "^(overload|deferred-work|retry-storm|rolling-restart|site-drain|hardware-changes)")
    set_tests_properties(Drill.${name} PROPERTIES ${HEAVY_TEST_PROPERTIES})
  endif()
  # These inject power losses. In memory a sync takes no time, so few writes would be unsynced.
  if(name MATCHES "^(power-loss|chaos|resync|report-totals)")
    set_tests_properties(Drill.${name} PROPERTIES ${REAL_DISK_PROPERTIES})
  endif()
endfunction()

foreach(copies 1 2)
  foreach(scenario kill power-loss disk-failure link-cut group-loss paused-owner empty-disks)
    add_drill_test(${scenario}.copies${copies} site-failover --scenario ${scenario} --copies-per-site ${copies})
  endforeach()
  add_drill_test(chaos.copies${copies} chaos --seed ${copies} --duration 20 --copies-per-site ${copies})
endforeach()
add_drill_test(witness-and-site controller-loss --scenario together)
add_drill_test(small-sites small-sites --scenario old-disks --correctness-only)
add_drill_test(rolling-restart maintenance --scenario rolling-restart)
add_drill_test(site-drain maintenance --scenario site-drain)
add_drill_test(hardware-changes maintenance --scenario hardware-changes)
foreach(name overload deferred-work retry-storm)
  add_drill_test(${name} ${name} --scenario cpu --cpus-per-node 0 --correctness-only)
endforeach()
add_drill_test(report-totals report-totals --duration 5 --correctness-only)

foreach(copies 1 2)
  add_drill_test(rebuild-storm.copies${copies} rebuild-storm --scenario constant-link,halved-link
                 --correctness-only --copies-per-site ${copies})
  add_drill_test(resync.copies${copies} resync --correctness-only --copies-per-site ${copies})
endforeach()

add_drill_test(trimmed-log trimmed-log --correctness-only)
add_drill_test(rebuild-storm.partial rebuild-storm --scenario partial --duration 1 --correctness-only)

# These last a few seconds, so on a busy machine any success rate would measure its speed. One success is still required.
set(drill_rate 50)
set(drill_min_success 0)
add_drill_test(hung-disk slow-disk --scenario hung --correctness-only --copies-per-site 1)
add_drill_test(slow-node slow-node --scenario network --correctness-only)
add_drill_test(sick-site sick-site --scenario latency-1000ms --duration 1 --correctness-only)
add_drill_test(all-slow slow-disk --scenario all-slow --correctness-only)
add_drill_test(three-disks silent-loss --scenario three-disks --correctness-only --scrub-interval-s 4)
add_drill_test(unread-corruption silent-loss --scenario unread-corruption --correctness-only --scrub-interval-s 4
  --copies-per-site 1)
