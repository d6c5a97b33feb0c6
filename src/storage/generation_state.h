#pragma once

#include "storage/outcome_file.h"

namespace twinstore {

struct VolumeHeader {
  LogIndex applied_index = 0;
  std::string header;
  // Of a volume's generations, the one with the highest number has its header.
  uint64_t number = 0;
  // The directory of the generation that the header's batch drops, or 0.
  uint64_t dropped_directory = 0;
};

// The contents of a generation's file `state`. docs/formats.md describes it.
struct GenerationState {
  // The state belongs to the tables whose row kIngestionCountKey has this value. 0 means that there are none.
  uint64_t ingestion_count = 0;
  bool has_large_values = false;
  // May be null.
  std::shared_ptr<const VolumeHeader> header;
  // See BaseRows::get_start_key(). Empty if the generation has none.
  std::string base_key;
  std::vector<OutcomeFileInfo> outcome_files;
};

std::string encode_generation_state(const GenerationState& state);
// A missing file is kDataLoss, like a damaged one. Blocks.
Result<GenerationState> read_generation_state(Disk& disk, const std::string& path);

}  // namespace twinstore
