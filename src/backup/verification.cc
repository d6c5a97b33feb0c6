#include "backup/verification.h"

#include <optional>

namespace twinstore {
namespace {

using Catalog = wire::RepositoryCatalog;

bool has_damage_record(const Catalog& catalog, uint64_t index) {
  return std::ranges::count(catalog.damaged_segments(), index, &Catalog::DamagedSegment::index) > 0;
}

void erase_damage_record(Catalog& catalog, uint64_t index) {
  auto& records = *catalog.mutable_damaged_segments();
  const auto record = std::ranges::find(records, index, &Catalog::DamagedSegment::index);
  if (record != records.end()) records.erase(record);
}

// The segment before `index`, or nothing if that is damaged.
Result<std::optional<wire::ChangeSegment>> read_previous_segment(const Repository& repository,
                                                                 const Catalog& catalog, uint64_t index) {
  Result<wire::ChangeSegment> segment = repository.read_segment(rewind_skip(catalog, index) - 1);
  if (segment) return std::move(*segment);
  if (is_object_damage(segment.error())) return std::nullopt;
  return tl::unexpected(segment.error());
}

Result<> record_damaged_segment(const Repository& repository, Catalog& catalog, const RepositoryBase& base,
                                uint64_t index, const std::string& cause,
                                const NoticeHandler& report_damage) {
  return read_previous_segment(repository, catalog, index).map([&](const auto& previous) {
    if (!has_damage_record(catalog, index))
      report_damage(cause + ". No moment from there to the next base is restorable.");
    erase_damage_record(catalog, index);
    Catalog::DamagedSegment& damage = *catalog.add_damaged_segments();
    damage.set_index(index);
    damage.set_feed_segment(base.feed_segment());
    damage.set_last_version(previous ? previous->complete_version() : 0);
  });
}

void record_damaged_chunk(RepositoryBase& base, const std::string& cause,
                          const NoticeHandler& report_damage) {
  if (!base.has_damaged_chunk()) report_damage(cause + ". That base replaces no earlier one.");
  base.set_has_damaged_chunk(true);
  // A running pass would clear the record without reading the chunk again.
  base.mutable_chunk_pass()->set_is_running(false);
}

class PassRunner {
 public:
  PassRunner(const Repository& repository, Catalog& catalog, Timestamp now, uint64_t max_object_count,
             const NoticeHandler& report_damage, const std::stop_token& stop)
      : repository_(repository),
        catalog_(catalog),
        now_(now),
        remaining_count_(max_object_count),
        report_damage_(report_damage),
        stop_(stop) {}

  Result<> advance_chunk_pass(RepositoryBase& base) {
    Catalog::VerificationPass& pass = *base.mutable_chunk_pass();
    // The cursor's value at the partition's first chunk.
    uint64_t start = 0;
    for (int partition = 0; partition < base.partitions_size(); ++partition) {
      const uint64_t end = start + base.partitions(partition).chunk_count();
      for (; pass.cursor() < end; pass.set_cursor(pass.cursor() + 1)) {
        if (!acquire_read()) return {};
        const Result<wire::BaseChunk> chunk = repository_.read_chunk(base, partition, pass.cursor() - start);
        if (chunk) continue;
        if (!is_object_damage(chunk.error())) return tl::unexpected(chunk.error());
        record_damaged_chunk(base, chunk.error().message, report_damage_);
        return finish_pass(pass);
      }
      start = end;
    }
    base.set_has_damaged_chunk(false);
    return finish_pass(pass);
  }

  Result<> advance_segment_pass(RepositoryBase& base) {
    Catalog::VerificationPass& pass = *base.mutable_segment_pass();
    if (!has_reads()) return {};
    std::optional<uint64_t> token_hash;
    if (pass.cursor() > 0) {
      const auto previous =
          read_previous_segment(repository_, catalog_, base.first_segment() + pass.cursor());
      if (!previous) return tl::unexpected(previous.error());
      if (*previous) token_hash = hash_change_token((*previous)->next_token());
    }
    if (!token_hash) pass.set_cursor(0);
    for (uint64_t index = pass_skip(catalog_, base.first_segment() + pass.cursor());
         index < catalog_.segment_end(); index = pass_skip(catalog_, index + 1)) {
      if (!acquire_read()) return {};
      Result<wire::ChangeSegment> segment = repository_.read_segment(index);
      if (segment && segment->feed_segment() != base.feed_segment()) {
        erase_damage_record(catalog_, index);
        return finish_at_feed_end(base);
      }
      if (segment && token_hash && *token_hash != segment->first_token_hash()) {
        segment = make_error(ErrorCode::kDataLoss, "segment {} of {} does not continue the one before it",
                             index, repository_.get_location());
      }
      if (!segment && !is_object_damage(segment.error())) return tl::unexpected(segment.error());
      if (!segment) {
        return record_damaged_segment(repository_, catalog_, base, index, segment.error().message,
                                      report_damage_)
            .and_then([&] { return finish_pass(pass); });
      }
      erase_damage_record(catalog_, index);
      token_hash = hash_change_token(segment->next_token());
      pass.set_cursor(index + 1 - base.first_segment());
      pass.set_reached_version(segment->complete_version());
      if (base.feed_segment() != catalog_.feed_segment())
        base.set_feed_end_version(std::max(base.feed_end_version(), pass.reached_version()));
      if (segment->complete_version() >= pass.end_version()) break;
    }
    return finish_pass(pass);
  }

 private:
  [[nodiscard]] bool has_reads() const { return remaining_count_ > 0 && !stop_.stop_requested(); }

  bool acquire_read() {
    if (!has_reads()) return false;
    --remaining_count_;
    return true;
  }

  Result<> finish_pass(Catalog::VerificationPass& pass) const {
    if (pass.cursor() == 0) pass.clear_reached_version();
    pass.set_is_running(false);
    pass.set_finish_micros(now_);
    return {};
  }

  Result<> finish_at_feed_end(RepositoryBase& base) const {
    return finish_pass(*base.mutable_segment_pass()).map([&] {
      base.set_feed_end_version(base.segment_pass().reached_version());
    });
  }

  const Repository& repository_;
  Catalog& catalog_;
  const Timestamp now_;
  uint64_t remaining_count_;
  const NoticeHandler& report_damage_;
  const std::stop_token& stop_;
};

}  // namespace

Result<> advance_passes(const Repository& repository, Catalog& catalog, Timestamp now,
                        uint64_t max_object_count, const NoticeHandler& report_damage,
                        const std::stop_token& stop) {
  PassRunner runner(repository, catalog, now, max_object_count, report_damage, stop);
  Result<> advanced;
  for (const bool is_for_expiry : {true, false}) {
    const auto is_selected = [&](const Catalog::VerificationPass& pass) {
      return advanced && pass.is_running() && (pass.replacing_base() != 0) == is_for_expiry;
    };
    // A pass over chunks may take days, so it must not delay those over segments.
    for (auto base = catalog.mutable_bases()->rbegin(); base != catalog.mutable_bases()->rend(); ++base) {
      if (is_selected(base->segment_pass())) advanced = runner.advance_segment_pass(*base);
    }
    for (auto base = catalog.mutable_bases()->rbegin(); base != catalog.mutable_bases()->rend(); ++base) {
      if (is_selected(base->chunk_pass())) advanced = runner.advance_chunk_pass(*base);
    }
  }
  return advanced;
}

Result<uint64_t> find_lost_objects(const Repository& repository, Catalog& catalog,
                                   const NoticeHandler& report_damage) {
  uint64_t object_count = 0;
  for (auto base = catalog.mutable_bases()->rbegin(); base != catalog.mutable_bases()->rend(); ++base) {
    if (base->feed_segment() != catalog.feed_segment()) break;
    const uint64_t end = std::max(base->first_segment(), catalog.segment_end());
    object_count += count_base_chunks(*base) + end - base->first_segment();
    Result<uint64_t> index = repository.find_missing_segment(catalog, base->first_segment(), end);
    if (!index) return index;
    if (*index < end && !has_damage_record(catalog, *index)) {
      const std::string cause = fmt::format("segment {} of {} is missing", *index, repository.get_location());
      const Result<> recorded =
          record_damaged_segment(repository, catalog, *base, *index, cause, report_damage);
      if (!recorded) return tl::unexpected(recorded.error());
    }
    if (base->version() == 0) continue;
    const Result<bool> has_all_chunks = repository.has_all_chunks(*base);
    if (!has_all_chunks) return tl::unexpected(has_all_chunks.error());
    if (!*has_all_chunks && !base->has_damaged_chunk()) {
      record_damaged_chunk(
          *base,
          fmt::format("base {} of {} has lost a chunk", base->first_segment(), repository.get_location()),
          report_damage);
    }
    break;
  }
  return object_count;
}

}  // namespace twinstore
