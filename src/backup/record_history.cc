#include "backup/record_history.h"

#include "backup/base_reader.h"

namespace twinstore {
namespace {

// Applies changes, in order of key and commit version, to the records of a base.
//
// The base's chunks are from different snapshots. A record's version tells which changes it already has. For
// an absent record the changes either start from absence, or end with a delete before its snapshot.
class ChangeMerger {
 public:
  ChangeMerger(const Repository& repository, const RepositoryBase& base, const KeyRange& range,
               const RecordHistory::RecordHandler& handle_record,
               const RecordHistory::StepHandler& handle_step)
      : reader_(repository, base, range),
        base_version_(base.version()),
        next_key_(range.start),
        handle_record_(handle_record),
        handle_step_(handle_step) {}

  Result<> add_change(const v1::Change& change) {
    if (change.record().key() != record_.key()) {
      if (Result<> started = start_record(change.record().key()); !started) return started;
    }
    if (change.commit_version() <= stored_version_) return {};
    if (handle_step_ && change.commit_version() > base_version_) {
      if (Result<> handled = handle_step_(record_, change); !handled) return handled;
    }
    apply_change(change, record_);
    return {};
  }

  // Passes on the current record, and the base's unchanged records before `end_key`.
  Result<> finish_records(const std::string& end_key) {
    if (!handle_record_) return {};
    Result<> handled = record_.has_value() ? handle_record_(record_) : Result<>();
    while (handled) {
      const Result<v1::Record*> stored = reader_.seek_record(next_key_);
      if (!stored) return tl::unexpected(stored.error());
      if (*stored == nullptr || (*stored)->key() >= end_key) break;
      handled = handle_record_(take_record(**stored));
    }
    return handled;
  }

 private:
  Result<> start_record(const std::string& key) {
    return finish_records(key)
        .and_then([&] { return reader_.seek_record(key); })
        .map([&](v1::Record* stored) {
          v1::Record absent;
          absent.set_key(key);
          stored_version_ =
              take_record(stored != nullptr && stored->key() == key ? *stored : absent).version();
        });
  }

  // The reader still needs the key of `stored`.
  v1::Record& take_record(v1::Record& stored) {
    next_key_.assign(stored.key()).push_back('\0');
    record_.set_key(stored.key());
    record_.set_version(stored.version());
    record_.set_allocated_value(stored.release_value());
    return record_;
  }

  BaseReader reader_;
  Timestamp base_version_;
  std::string next_key_;
  v1::Record record_;
  Timestamp stored_version_ = 0;
  const RecordHistory::RecordHandler& handle_record_;
  const RecordHistory::StepHandler& handle_step_;
};

}  // namespace

Result<RecordHistory> RecordHistory::load(const Repository& repository, const Timeline& timeline,
                                          const ChangeFilter& is_needed,
                                          const std::filesystem::path& work_directory,
                                          const GroupSelector& select_group) {
  if (!timeline.base->is_history_checked() && !repository.accepts_unchecked_bases()) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "release 0.2.0 copied the base of {}, which may hold writes that a rollback, `declare-lost` "
        "or `accept-loss` discarded during the copy; add --accept-unchecked-base to use it",
        format_moment(timeline.base->version()));
  }
  Result<std::unique_ptr<ChangeIndex>> changes = ChangeIndex::create(work_directory);
  if (!changes) return tl::unexpected(changes.error());
  const auto add_segment = [&](const wire::ChangeSegment& segment) {
    Result<> added;
    for (const v1::Change& change : segment.changes()) {
      if (added && change.commit_version() <= timeline.last_version && is_needed(change))
        added = (*changes)->add_change(change, select_group ? select_group(change.record().key()) : 0);
    }
    return added;
  };
  return repository.read_segments(timeline.base->first_segment(), timeline.segment_end, add_segment).map([&] {
    return RecordHistory(repository, *timeline.base, std::move(*changes));
  });
}

Result<> RecordHistory::read_records(const KeyRange& range, const RecordHandler& handle_record) const {
  return read_base_records(*repository_, *base_, range,
                           std::bind_front(&ChangeIndex::read_changes, changes_.get(), range), handle_record);
}

Result<> RecordHistory::read_steps(const KeyRange& range, const StepHandler& handle_step) const {
  return read_base_records(*repository_, *base_, range,
                           std::bind_front(&ChangeIndex::read_changes, changes_.get(), range), nullptr,
                           handle_step);
}

Result<> read_base_records(const Repository& repository, const RepositoryBase& base, const KeyRange& range,
                           const ChangeSource& read_changes,
                           const RecordHistory::RecordHandler& handle_record,
                           const RecordHistory::StepHandler& handle_step) {
  ChangeMerger merger(repository, base, range, handle_record, handle_step);
  const auto add_change = [&](const v1::Change& change) { return merger.add_change(change); };
  return (read_changes ? read_changes(add_change) : Result<>()).and_then([&] {
    return merger.finish_records(range.end);
  });
}

}  // namespace twinstore
