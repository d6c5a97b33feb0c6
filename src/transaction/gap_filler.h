#pragma once

#include "transaction/record_view.h"
#include "transaction/volume_state.h"

namespace twinstore {

// Applies the unreleased records whose entries a salvage has to skip (L10). They must take effect at the gap:
// the entries after it overwrite or delete their keys, include their adds, and count them as applied.
class GapFiller {
 public:
  // `commits` is the result of the takeover barrier. The entries after the gap begin in `next_epoch`.
  GapFiller(VolumeState& state, CellBuffer& cells, std::vector<wire::Commit> commits, Epoch next_epoch);

  // Returns false, and applies nothing, while the records that they add to are being read.
  bool try_apply();

 private:
  VolumeState& state_;
  CellBuffer& cells_;
  RecordView records_{cells_};
  std::vector<wire::Commit> commits_;
  int load_count_ = 0;
};

}  // namespace twinstore
