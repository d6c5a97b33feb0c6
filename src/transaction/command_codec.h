#pragma once

#include <google/protobuf/message_lite.h>

#include "common/check.h"
#include "storage/encoding.h"

// The input of a volume's state machine is a sequence of commands: each a kind, a size and a message.
namespace twinstore {

// Each names a message type in `wire`. CommitRecord and Release are those of commit logs.
enum class CommandKind : uint8_t {
  kFormat2Prepare = 1,
  kFormat2Decision,
  kFormat2Forget,
  kSnapshotStep,
  kCommit,
  kRecord,
  kRelease,
  // A VolumeCheckpoint with the applied records only. It changes nothing.
  kAppliedRecords,
  kLogExclusion,
  // These two are no protobuf messages. See storage/value_spans.h and staging/staged_value.h.
  kValueTable = 10,
  kStagedValue = 11,
  // Stands for the commands that compress_commands() was given.
  kCompressed = 12,
  kLoadState = 23,
  kForeignCellPurge = 24,
};

inline void append_command(std::string& commands, CommandKind kind,
                           const google::protobuf::MessageLite& message) {
  const size_t size = message.ByteSizeLong();
  commands += static_cast<char>(kind);
  append_integer<uint32_t>(commands, size);
  commands.resize(commands.size() + size);
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(&commands[commands.size() - size]));
}

// Returns one command of the kind kCompressed. `commands` has none.
std::string compress_commands(std::string_view commands);
std::string expand_commands(std::string_view message);

// Calls `visit` with each command's kind and serialized message, in order. A message is valid only during its
// call.
template <typename Visitor>
void visit_commands(std::string_view commands, Visitor&& visit) {
  for (ByteReader reader(commands); !reader.get_remainder().empty();) {
    const CommandKind kind{reader.read_integer<uint8_t>()};
    const std::string_view message = reader.read_sized_bytes();
    TWINSTORE_CHECK(reader.is_valid());
    if (kind == CommandKind::kCompressed) {
      visit_commands(expand_commands(message), visit);
    } else {
      visit(kind, message);
    }
  }
}

}  // namespace twinstore
