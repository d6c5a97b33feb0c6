add_twinstore_test(sim twinstore_sim)

foreach(first_seed 1 101 201 301 401)
  add_test(NAME SimulatorSeeds.From${first_seed}
           COMMAND twinstore-sim run --first-seed ${first_seed} --seeds 100 --jobs 1)
  set_tests_properties(SimulatorSeeds.From${first_seed} PROPERTIES COST 20)
endforeach()

# From kFirstExactlyOnceSeed.
foreach(first_seed 1000000 1000040)
  add_test(NAME SimulatorSeeds.From${first_seed}
           COMMAND twinstore-sim run --first-seed ${first_seed} --seeds 40 --jobs 1)
  set_tests_properties(SimulatorSeeds.From${first_seed} PROPERTIES COST 20)
endforeach()

# From kFirstBulkLoadSeed.
add_test(NAME SimulatorSeeds.From9000000 COMMAND twinstore-sim run --first-seed 9000000 --seeds 30 --jobs 1)
set_tests_properties(SimulatorSeeds.From9000000 PROPERTIES COST 20)

# From kFirstWitnessSeed.
add_test(NAME SimulatorSeeds.From4000000 COMMAND twinstore-sim run --first-seed 4000000 --seeds 36 --jobs 1)
set_tests_properties(SimulatorSeeds.From4000000 PROPERTIES COST 20)

# From kFirstTransactionSeed.
add_test(NAME SimulatorSeeds.From8000000 COMMAND twinstore-sim run --first-seed 8000000 --seeds 40 --jobs 1)
set_tests_properties(SimulatorSeeds.From8000000 PROPERTIES COST 20)

# From kFirstMachineSeed.
add_test(NAME SimulatorSeeds.From8500000 COMMAND twinstore-sim run --first-seed 8500000 --seeds 33 --jobs 1)
set_tests_properties(SimulatorSeeds.From8500000 PROPERTIES COST 20)

# From kFirstIndependentSeed.
foreach(first_seed 20000000 20000030 20000060)
  add_test(NAME SimulatorSeeds.From${first_seed}
           COMMAND twinstore-sim run --first-seed ${first_seed} --seeds 30 --jobs 1)
  set_tests_properties(SimulatorSeeds.From${first_seed} PROPERTIES COST 20)
endforeach()

add_test(NAME PlantedBugs.MatchTheSource COMMAND python3 ${PROJECT_SOURCE_DIR}/sim/plant_bugs.py --check)

# Every seed that has ever failed. journal/bugs/simulator-bugs.md tells why.
file(STRINGS failed_seeds.txt failed_seeds)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS failed_seeds.txt)
foreach(seed ${failed_seeds})
  add_test(NAME SimulatorSeeds.Regression${seed} COMMAND twinstore-sim replay ${seed} --trace off)
endforeach()
