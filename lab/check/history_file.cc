#include <google/protobuf/io/zero_copy_stream_impl.h>
#include <google/protobuf/util/delimited_message_util.h>

#include <cstring>
#include <fstream>

#include "lab/check/history.h"
#include "twinstore/lab/history.pb.h"

namespace twinstore {
namespace {

constexpr const char* kFormatName = "twinstore-history";
constexpr uint32_t kFormatVersion = 1;

void encode_operation(const Operation& operation, lab::HistoryOperation& message) {
  message.Clear();
  message.set_kind(static_cast<uint32_t>(operation.kind));
  message.set_outcome(static_cast<uint32_t>(operation.outcome));
  message.set_priority(static_cast<uint32_t>(operation.priority));
  message.set_start_ns(operation.start.count());
  message.set_end_ns(operation.end.count());
  message.set_version(operation.version);
  message.set_transaction_id(operation.transaction_id);
  for (const Access& access : operation.accesses) {
    auto& encoded = *message.add_accesses();
    encoded.set_key_index(access.key);
    encoded.set_kind(static_cast<uint32_t>(access.kind));
    encoded.set_version(access.version);
    encoded.set_value_kind(static_cast<uint32_t>(access.value.kind));
    encoded.set_value_content(access.value.content);
  }
  for (const KeyRange& range : operation.range_conditions) {
    auto& encoded = *message.add_range_conditions();
    encoded.set_start_key(range.start);
    encoded.set_end_key(range.end);
  }
}

template <typename Enum>
bool decode_enum(uint32_t number, Enum last, Enum& value) {
  if (number > static_cast<uint32_t>(last)) return false;
  value = static_cast<Enum>(number);
  return true;
}

std::optional<Operation> decode_operation(const lab::HistoryOperation& message, size_t key_count) {
  Operation operation{.start = Time(message.start_ns()),
                      .end = Time(message.end_ns()),
                      .version = message.version(),
                      .transaction_id = message.transaction_id()};
  if (!decode_enum(message.kind(), Operation::Kind::kSnapshot, operation.kind) ||
      !decode_enum(message.outcome(), Operation::Outcome::kRefused, operation.outcome) ||
      !decode_enum(message.priority(), WorkClass::kReport, operation.priority) ||
      operation.end < operation.start) {
    return std::nullopt;
  }
  operation.accesses.reserve(message.accesses_size());
  for (const auto& encoded : message.accesses()) {
    Access access{.key = encoded.key_index(),
                  .version = encoded.version(),
                  .value = {.content = encoded.value_content()}};
    if (access.key >= key_count || !decode_enum(encoded.kind(), Access::Kind::kAddResult, access.kind) ||
        !decode_enum(encoded.value_kind(), ValueDigest::Kind::kInteger, access.value.kind)) {
      return std::nullopt;
    }
    operation.accesses.push_back(access);
  }
  for (const auto& range : message.range_conditions())
    operation.range_conditions.push_back({range.start_key(), range.end_key()});
  return operation;
}

}  // namespace

Result<> save_history(const History& history, const std::string& path) {
  std::ofstream file(path, std::ios::binary);
  if (file) {
    google::protobuf::io::OstreamOutputStream stream(&file);
    const auto write_message = [&](const google::protobuf::MessageLite& message) {
      google::protobuf::util::SerializeDelimitedToZeroCopyStream(message, &stream);
    };
    lab::HistoryHeader header;
    header.set_format(kFormatName);
    header.set_format_version(kFormatVersion);
    header.set_key_count(history.get_keys().size());
    header.set_operation_count(history.get_operations().size());
    header.mutable_volume_counts()->insert(history.get_volume_counts().begin(),
                                           history.get_volume_counts().end());
    write_message(header);
    lab::HistoryKey key_message;
    for (const std::string& key : history.get_keys()) {
      key_message.set_key(key);
      write_message(key_message);
    }
    lab::HistoryOperation operation_message;
    for (const Operation& operation : history.get_operations()) {
      encode_operation(operation, operation_message);
      write_message(operation_message);
    }
  }
  if (file) file.close();
  if (!file)
    return make_error(ErrorCode::kInternal, "cannot write history {}: {}", path, std::strerror(errno));
  return {};
}

Result<> load_history(const std::string& path, History& history) {
  std::ifstream file(path, std::ios::binary);
  if (!file)
    return make_error(ErrorCode::kNotFound, "cannot open history {}: {}", path, std::strerror(errno));
  google::protobuf::io::IstreamInputStream stream(&file);
  const auto read_message = [&](google::protobuf::MessageLite& message) {
    message.Clear();
    return google::protobuf::util::ParseDelimitedFromZeroCopyStream(&message, &stream, nullptr);
  };

  lab::HistoryHeader header;
  if (!read_message(header) || header.format() != kFormatName) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a history file", path);
  }
  if (header.format_version() != kFormatVersion) {
    return make_error(ErrorCode::kInvalidArgument, "{} has format_version {}; this program reads version {}",
                      path, header.format_version(), kFormatVersion);
  }
  for (const auto& [keyspace, count] : header.volume_counts()) history.set_volume_count(keyspace, count);
  lab::HistoryKey key_message;
  for (uint64_t index = 0; index < header.key_count(); ++index) {
    if (!read_message(key_message) || history.intern_key(key_message.key()) != index) {
      return make_error(ErrorCode::kDataLoss, "{}: key {} is truncated or repeated", path, index);
    }
  }
  lab::HistoryOperation operation_message;
  for (uint64_t index = 0; index < header.operation_count(); ++index) {
    auto operation = read_message(operation_message) ? decode_operation(operation_message, header.key_count())
                                                     : std::optional<Operation>();
    if (!operation)
      return make_error(ErrorCode::kDataLoss, "{}: operation {} is truncated or malformed", path, index);
    history.append_operation(*std::move(operation));
  }
  return {};
}

}  // namespace twinstore
