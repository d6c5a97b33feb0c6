#include "node/read_log_search.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <boost/json.hpp>
#include <fstream>

#include "common/files.h"
#include "common/request_trace.h"
#include "common/text.h"
#include "common/utc_time.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;

constexpr size_t kPageBytes = size_t{1} << 20;
constexpr uint64_t kMicrosPerSecond = 1'000'000;

struct Cursor {
  uint64_t inode = 0;
  uint64_t offset = 0;
};

Result<Cursor> parse_cursor(const std::string& text) {
  Cursor cursor;
  const std::pair<std::string, std::string> fields = absl::StrSplit(text, absl::MaxSplits(':', 1));
  if (text.empty() ||
      (absl::SimpleAtoi(fields.first, &cursor.inode) && absl::SimpleAtoi(fields.second, &cursor.offset)))
    return cursor;
  return make_error(ErrorCode::kInvalidArgument, "cursor is {}; expected a nextCursor", quote_text(text));
}

// By inode. It omits the files that were last written before `start_micros`; see append_lines_to_file().
Result<std::map<uint64_t, fs::path>> list_log_files(const fs::path& path, uint64_t start_micros) {
  std::map<uint64_t, fs::path> files;
  const std::string name = path.filename();
  std::error_code error;
  for (fs::directory_iterator entry(fs::absolute(path, error).parent_path(), error), end;
       !error && entry != end; entry.increment(error)) {
    const std::string other = entry->path().filename();
    struct stat status{};
    if ((other == name || other.starts_with(name + '.') || other.starts_with(name + '-')) &&
        stat(entry->path().c_str(), &status) == 0 && S_ISREG(status.st_mode) &&
        static_cast<uint64_t>(status.st_mtime) + 1 >= start_micros / kMicrosPerSecond)
      files[status.st_ino] = entry->path();
  }
  if (!error) return files;
  return make_error(ErrorCode::kFailedPrecondition, "cannot list the directory of {}: {}", path.string(),
                    error.message());
}

std::string get_text(const json::object& line, std::string_view name) {
  const json::value* field = line.if_contains(name);
  return field != nullptr && field->is_string() ? std::string(field->get_string()) : "";
}

bool lists_key(const json::object& line, std::string_view name, const std::string& key) {
  const json::value* field = line.if_contains(name);
  return field != nullptr && field->is_array() &&
         std::ranges::count(field->get_array(), json::value(key)) > 0;
}

// Whether the line is that of a long page or an aggregate, and its range has `key`.
bool covers_key(const json::object& line, const std::string& key) {
  if (!line.contains("aggregate"))
    return get_text(line, "first_key") <= key && key <= get_text(line, "last_key");
  const std::string end_key = get_text(line, "end_key");
  return key.starts_with(get_text(line, "prefix")) && get_text(line, "start_key") <= key &&
         (end_key.empty() || key < end_key);
}

void add_accesses(const json::object& line, const v1::SearchReadLogRequest& request,
                  v1::SearchReadLogResponse& response) {
  v1::KeyAccess access;
  access.set_request_id(get_text(line, "request_id"));
  // The lines of releases before 0.3.0 have no id.
  const std::optional<RequestId> id = RequestId::parse(access.request_id());
  access.set_time_micros(id ? id->micros
                            : parse_utc_time(get_text(line, "time")).value_or(0) * kMicrosPerSecond);
  if (access.time_micros() < request.start_micros()) return;
  access.set_token_name(get_text(line, "token"));
  access.set_actor(get_text(line, "actor"));
  access.set_address(get_text(line, "address"));
  access.set_method(get_text(line, "method"));
  access.set_transaction_id(get_text(line, "transaction_id"));
  const auto add_access = [&](v1::KeyAccess::Kind kind) {
    (*response.add_accesses() = access).set_kind(kind);
  };
  const std::string& key = request.key();
  if (lists_key(line, "keys", key)) add_access(v1::KeyAccess::KIND_READ);
  if (covers_key(line, key)) add_access(v1::KeyAccess::KIND_RANGE_READ);
  if (!lists_key(line, "changed_keys", key)) return;
  access.set_version(parse_integer(get_text(line, "version")).value_or(0));
  add_access(access.version() != 0 ? v1::KeyAccess::KIND_CHANGE : v1::KeyAccess::KIND_UNKNOWN_CHANGE);
}

// Returns whether the file has more lines after `cursor`, which it advances.
Result<bool> search_file(const fs::path& path, const v1::SearchReadLogRequest& request, Cursor& cursor,
                         v1::SearchReadLogResponse& response) {
  std::ifstream file(path);
  const std::string open_error = get_errno_message();
  // The file was renamed after the listing, so the next call finds it again.
  if (struct stat status{}; stat(path.c_str(), &status) != 0 || status.st_ino != cursor.inode) return true;
  if (!file.is_open())
    return make_error(ErrorCode::kFailedPrecondition, "cannot open {}: {}", path.string(), open_error);
  if (cursor.offset == 0 && file.peek() != '{' && !file.eof()) {
    response.add_warnings(fmt::format("{} was skipped, because it is not JSON Lines; decompress it",
                                      quote_text(path.filename().string())));
    return false;
  }
  file.seekg(static_cast<std::streamoff>(cursor.offset));
  // No other line needs to be parsed.
  const std::array<std::string, 3> markers = {json::serialize(json::string_view(request.key())),
                                              R"("first_key":)", R"("aggregate":)"};
  const uint64_t end_offset = cursor.offset + kPageBytes;
  // A last line without its newline is still being appended.
  for (std::string text; cursor.offset < end_offset && std::getline(file, text) && !file.eof();
       cursor.offset += text.size() + 1) {
    if (std::ranges::none_of(
            markers, [&](const std::string& marker) { return text.find(marker) != std::string::npos; }))
      continue;
    json::error_code error;
    if (const json::value line = json::parse(text, error); line.is_object()) {
      add_accesses(line.get_object(), request, response);
    } else {
      response.add_warnings(fmt::format("the line at byte {} of {} is damaged", cursor.offset,
                                        quote_text(path.filename().string())));
    }
  }
  if (file.bad())
    return make_error(ErrorCode::kFailedPrecondition, "cannot read {}: {}", path.string(),
                      get_errno_message());
  return cursor.offset >= end_offset;
}

}  // namespace

Result<v1::SearchReadLogResponse> search_read_log(const fs::path& path,
                                                  const v1::SearchReadLogRequest& request) {
  if (request.key().empty()) return make_error(ErrorCode::kInvalidArgument, "key is empty");
  Result<Cursor> cursor = parse_cursor(request.cursor());
  if (!cursor) return tl::unexpected(cursor.error());
  const auto files = list_log_files(path, request.start_micros());
  if (!files) return tl::unexpected(files.error());
  v1::SearchReadLogResponse response;
  auto file = files->lower_bound(cursor->inode);
  if (cursor->inode != 0 && !files->contains(cursor->inode))
    response.add_warnings("a file of its read log was deleted or compressed during the search");
  if (file == files->end()) return response;
  if (file->first != cursor->inode) cursor = Cursor{file->first};
  const Result<bool> has_more = search_file(file->second, request, *cursor, response);
  if (!has_more) return tl::unexpected(has_more.error());
  if (!*has_more && ++file == files->end()) return response;
  response.set_next_cursor(fmt::format("{}:{}", file->first, *has_more ? cursor->offset : 0));
  return response;
}

}  // namespace twinstore
