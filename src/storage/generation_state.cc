#include "storage/generation_state.h"

#include "storage/log_format.h"
#include "storage/segment_reader.h"

namespace twinstore {
namespace {

constexpr std::string_view kStateMagic = "TWINGENR";

GenerationState decode_body(std::string_view body) {
  ByteReader reader(body);
  const auto read_number = [&] { return reader.read_integer<uint64_t>(); };
  GenerationState state{.ingestion_count = read_number(),
                        .has_large_values = reader.read_integer<uint8_t>() != 0};
  VolumeHeader header{read_number(), std::string(reader.read_sized_bytes()), read_number(), read_number()};
  if (header.number != 0) state.header = std::make_shared<const VolumeHeader>(std::move(header));
  state.base_key = reader.read_sized_bytes();
  while (!reader.get_remainder().empty()) {
    state.outcome_files.push_back(
        {read_number(), read_number(), std::string(reader.read_sized_bytes()), read_number()});
  }
  return state;
}

}  // namespace

std::string encode_generation_state(const GenerationState& state) {
  const VolumeHeader none;
  const VolumeHeader& header = state.header ? *state.header : none;
  std::string body;
  append_integer(body, state.ingestion_count);
  append_integer<uint8_t>(body, state.has_large_values ? 1 : 0);
  append_integer(body, header.applied_index);
  append_sized_bytes(body, header.header);
  append_integer(body, header.number);
  append_integer(body, header.dropped_directory);
  append_sized_bytes(body, state.base_key);
  for (const OutcomeFileInfo& file : state.outcome_files) {
    append_integer(body, file.number);
    append_integer(body, file.size);
    append_sized_bytes(body, file.checksum);
    append_integer(body, file.max_timestamp);
  }
  return encode_envelope(kStateMagic, body);
}

Result<GenerationState> read_generation_state(Disk& disk, const std::string& path) {
  return read_whole_file(disk, path)
      .and_then([](const std::string& data) { return decode_envelope(kStateMagic, data).map(decode_body); })
      .map_error([&](const Error& error) {
        return Error{error.code == ErrorCode::kNotFound ? ErrorCode::kDataLoss : error.code,
                     fmt::format("{}: {}", path, error.message)};
      });
}

}  // namespace twinstore
