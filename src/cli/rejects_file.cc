#include "cli/rejects_file.h"

#include <fcntl.h>

#include "common/files.h"

namespace twinstore {

Result<> RejectsFile::append_row(const RecordRow& row, uint64_t stored_version) {
  std::string text;
  if (!file_) {
    const int descriptor = open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
    if (descriptor >= 0) file_.reset(fdopen(descriptor, "w"));
    text = format_file_header(format_);
  }
  const bool needs_version = format_.is_csv && ends_with_space(row.record.key());
  append_record(row.record,
                needs_version ? row.expected_version.value_or(stored_version) : row.expected_version, format_,
                text);
  if (file_ && std::fwrite(text.data(), 1, text.size(), file_.get()) == text.size() &&
      std::fflush(file_.get()) == 0)
    return {};
  return make_error(ErrorCode::kInternal,
                    "cannot write the skipped rows to {}: {}; --rejects names another file", path_.string(),
                    get_errno_message());
}

}  // namespace twinstore
