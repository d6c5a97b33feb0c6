#pragma once

#include <map>

#include "replication/cell_buffer.h"
#include "storage/value_spans.h"
#include "twinstore/wire/transaction.pb.h"

// A large value is staged before its transaction locks: its volume logs it, as a cell under a reserved key.
// Locks and commit logs then hold a put of a reference, which the volume's owner replaces by the value.

namespace twinstore {

// Values are in the encoding of append_value().
using StagedValueMap = std::map<ValueId, Payload>;

// Each value with its offset in the mutations of a commit.
using ValueOffsets = std::vector<std::pair<ValueId, size_t>>;

// Such keys follow all records, so that no scan returns them.
inline constexpr char kStagedKeyPrefix = '\xff';
std::string make_staged_key(const ValueId& id);

// The value of a put that refers to `id`.
std::string make_value_reference(const ValueId& id);
// The values to which the puts of `mutations` refer, in order.
std::vector<ValueId> list_value_references(std::string_view mutations);
// Replaces each reference in `commit`. A put for which `find_value` returns null is removed.
ValueOffsets replace_value_references(wire::Commit& commit,
                                      absl::FunctionRef<Payload(const ValueId&)> find_value);

// These return the commands of a whole log entry, which begin with the table of its values.
std::string make_staging_entry(const ValueId& id, std::string_view value);
std::string make_commit_entry(const wire::Commit& commit, const ValueOffsets& values);

// A staging command without a value, which deletes the staged cell.
std::string make_deletion_command(const ValueId& id);
// The id and the value in the message of a staging command.
std::pair<ValueId, std::string_view> decode_staging_command(std::string_view message);
void apply_staging_command(std::string_view message, CellBuffer& cells);

// Reads the staged values to which the records of commit logs refer.
class StagedValueLoader {
 public:
  // For a staging command that the cells do not reflect yet.
  void add_command(std::string_view message);
  // Call once. `done` may run inline.
  void load_values(CellBuffer& cells, const std::vector<wire::Commit>& commits, Task done);

  [[nodiscard]] const StagedValueMap& get_values() const { return values_; }
  // Null only if the volume has lost data.
  [[nodiscard]] Payload find_value(const ValueId& id) const;
  [[nodiscard]] bool lacks_value(const wire::Commit& commit) const;
  // See replace_value_references().
  void resolve_commit(wire::Commit& commit) const;

 private:
  void load_value(CellBuffer& cells, const ValueId& id);
  void finish_load();

  StagedValueMap values_;
  int load_count_ = 0;
  Task done_;
  Lifetime lifetime_;
};

}  // namespace twinstore
