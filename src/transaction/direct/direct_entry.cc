#include "transaction/direct/direct_entry.h"

#include <xxhash.h>

#include "common/keys.h"
#include "transaction/command_codec.h"
#include "transaction/record_operation.h"

namespace twinstore {

std::string make_direct_entry(const wire::Commit& commit, const ValueOffsets& staged_values,
                              Runtime& runtime) {
  ValueOffsets values;
  auto staged = staged_values.begin();
  for (const RecordOperation& mutation : decode_operations(commit.mutations())) {
    const std::string_view value = mutation.value;
    if (value.empty()) continue;
    const size_t offset = value.data() - commit.mutations().data();
    if (staged != staged_values.end() && staged->second == offset) {
      values.push_back(*staged++);
    } else if (value.size() >= kMinLargeValueBytes && mutation.key >= kFirstRecordKey) {
      values.emplace_back(ValueId{runtime.generate_random(), static_cast<uint32_t>(value.size()),
                                  XXH3_64bits(value.data(), value.size())},
                          offset);
    }
  }
  if (!values.empty()) return make_commit_entry(commit, values);
  std::string command;
  append_command(command, CommandKind::kCommit, commit);
  return compress_commands(command);
}

}  // namespace twinstore
