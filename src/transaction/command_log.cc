#include "transaction/command_log.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

namespace twinstore {
namespace {

constexpr Duration kMaxCommandDelay = 100ms;
constexpr size_t kMaxBatchBytes = 1 << 20;

using Command = wire::CommandBatch::Command;
using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedOutputStream;

}  // namespace

void CommandLog::add_prepare(const wire::Prepare& prepare) {
  add_command(Command::kPrepareFieldNumber, prepare);
}
void CommandLog::add_decision(const wire::Decision& decision) {
  add_command(Command::kDecisionFieldNumber, decision);
}
void CommandLog::add_forget(const wire::Forget& forget) { add_command(Command::kForgetFieldNumber, forget); }

void CommandLog::add_snapshot_step(const wire::SnapshotStep& step) {
  add_command(Command::kSnapshotStepFieldNumber, step);
}

void CommandLog::add_command(int field_number, const google::protobuf::MessageLite& message) {
  if (batch_.empty()) flush_time_ = runtime_.now() + kMaxCommandDelay;
  // Writes the two enclosing field headers directly, which saves a deep copy of every record value.
  const size_t message_bytes = message.ByteSizeLong();
  const size_t command_bytes = 1 + WireFormatLite::LengthDelimitedSize(message_bytes);
  const size_t offset = batch_.size();
  batch_.resize(offset + 1 + WireFormatLite::LengthDelimitedSize(command_bytes));
  auto* output = reinterpret_cast<uint8_t*>(batch_.data() + offset);
  for (const auto& [number, bytes] :
       {std::pair<int, size_t>(wire::CommandBatch::kCommandsFieldNumber, command_bytes),
        std::pair(field_number, message_bytes)}) {
    output = WireFormatLite::WriteTagToArray(number, WireFormatLite::WIRETYPE_LENGTH_DELIMITED, output);
    output = CodedOutputStream::WriteVarint64ToArray(bytes, output);
  }
  message.SerializeWithCachedSizesToArray(output);
  if (batch_.size() >= kMaxBatchBytes) flush();
}

void CommandLog::flush_soon() {
  if (std::exchange(is_flush_posted_, true)) return;
  runtime_.post(lifetime_.bind([this] {
    is_flush_posted_ = false;
    flush();
  }));
}

void CommandLog::flush() {
  if (!batch_.empty()) mirror_.propose(std::exchange(batch_, {}));
}

void CommandLog::tick() {
  if (!batch_.empty() && runtime_.now() >= flush_time_) flush();
}

}  // namespace twinstore
