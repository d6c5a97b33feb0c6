#pragma once

#include "transaction/record_view.h"
#include "transaction/staging/staged_value.h"
#include "transaction/volume_state.h"

namespace twinstore {

// Applies the unreleased records whose entries a salvage has to skip (L10). They must take effect at the gap:
// the entries after it overwrite or delete their keys, include their adds, and count them as applied.
// Other records must not: later adds and snapshots would overwrite them.
class GapFiller {
 public:
  // `commits` is the result of the takeover barrier.
  GapFiller(VolumeState& state, CellBuffer& cells, std::vector<wire::Commit> commits, const GapEnd& end);

  // Returns false, and applies nothing, while their staged values and the records that they add to are being
  // read.
  bool try_apply();

 private:
  VolumeState& state_;
  CellBuffer& cells_;
  RecordView records_{cells_};
  std::vector<wire::Commit> commits_;
  StagedValueLoader values_;
  int load_count_ = 0;
};

// A commit log holds only an add's delta. After a salvage, the takeover adds it to a record that may lack the
// gap's writes, unless an entry after the gap wrote that record. The gap may also have held a staged value.
class AffectedAddFinder {
 public:
  // `commits` are those that the takeover will replay.
  AffectedAddFinder(CellBuffer& cells, const std::vector<wire::Commit>& commits, Timestamp gap_end);

  // Of the adds whose records are older than `gap_end`, and the puts whose values are lost; 0 if there is
  // none. Empty while records are being read.
  [[nodiscard]] std::optional<Timestamp> find_max_timestamp() const {
    return load_count_ == 0 ? std::optional(max_timestamp_) : std::nullopt;
  }

 private:
  int load_count_ = 0;
  Timestamp max_timestamp_ = 0;
  Lifetime lifetime_;
};

}  // namespace twinstore
