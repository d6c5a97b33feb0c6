#pragma once

#include "lab/drills/drill.h"

// Steps of a failure of North, for any drill to use.
namespace twinstore {

// Injects `action` on North and runs phase "failover", until South owns and serves every volume.
void fail_north(Drill& drill, std::string_view action);

// Fails North with "kill", and deletes its data.
void destroy_north(Drill& drill);

// Runs phase "outage", and reports whether every reply in it names two disk groups.
void run_outage(Drill& drill);

// Injects `action` on North and runs phase "rebuild", until full redundancy.
void rebuild_north(Drill& drill, std::string_view action);

// Runs phase "restored", and reports whether every reply in it names two sites.
void run_restored(Drill& drill);

// Destroys South's machines and data under load, so that the final read-back has only North.
void destroy_south(Drill& drill);

}  // namespace twinstore
