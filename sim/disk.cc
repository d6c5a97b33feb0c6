#include "sim/disk.h"

#include "sim/simulated_store.h"

namespace twinstore::sim {
namespace {

constexpr Duration kOpenRetryInterval = 20ms;

}  // namespace

Disk::Disk(World& world, Machine& machine, DiskId id, DiskOptions options, DiskObserver& observer)
    : world_(world), machine_(machine), id_(id), options_(options), observer_(observer) {}

void Disk::open(Machine& machine, const DiskClaim& claim, Completion<OpenedDisk> done) {
  world_.schedule_on(machine, world_.get_random().draw_duration(1ms, kOpenRetryInterval) + extra_latency_,
                     [this, &machine, claim, done = std::move(done)]() mutable {
                       finish_open(machine, claim, std::move(done));
                     });
}

void Disk::finish_open(Machine& machine, const DiskClaim& claim, Completion<OpenedDisk> done) {
  if (store_ != nullptr || is_hung()) return open(machine, claim, std::move(done));
  machine_ = machine;
  if (is_failed_) return done(make_error(ErrorCode::kUnavailable, "disk {}: injected I/O error", id_));
  const DiskIdentity identity{.labels = image_.labels, .has_data = !image_.uuid.empty(), .uuid = image_.uuid};
  if (const Result<> accepted = claim.check_identity(identity); !accepted)
    return done(tl::unexpected(accepted.error()));
  image_.labels = {claim.label};
  add_incarnation(image_.incarnations, claim);
  if (image_.uuid.empty()) image_.uuid = fmt::format("{:016x}", world_.get_random().generate());
  ++open_count_;

  std::map<VolumeId, StoredVolume> volumes;
  for (const auto& [id, log] : image_.logs) volumes[id].metadata = log.metadata;
  for (const auto& [id, cells] : image_.cells.get_volumes()) volumes[id].header = cells->header;
  OpenedDisk opened{.store = std::make_unique<SimulatedStore>(*this),
                    .uuid = image_.uuid,
                    .incarnations = image_.incarnations};
  for (auto& [id, volume] : volumes) {
    volume.id = id;
    opened.volumes.push_back(std::move(volume));
  }
  world_.trace("disk {} opened with write counter {}", id_, image_.write_counter);
  done(std::move(opened));
}

bool Disk::is_open() const { return store_ != nullptr && !store_->has_failed(); }

const CellTable& Disk::get_visible_cells() const { return store_->get_visible_cells(); }

void Disk::fail_store(const char* error) {
  if (store_ != nullptr) store_->fail(error);
}

void Disk::fail() {
  is_failed_ = true;
  fail_store("injected I/O error");
}

void Disk::hang() {
  if (!is_hung()) hang_start_time_ = world_.now();
}

DiskUsage Disk::measure_usage() const {
  DiskUsage usage;
  for (const auto& [id, volume] : get_visible_cells().get_volumes()) {
    uint64_t& bytes = usage.volume_bytes[id];
    for (const auto& [generation, cells] : volume->generations) {
      for (const auto& [key, value] : cells) bytes += key.size() + value.size();
    }
    usage.used_bytes += bytes;
  }
  for (const auto& [id, log] : image_.logs) {
    for (const auto& [position, payload] : log.entries) usage.used_bytes += payload->size();
  }
  return usage;
}

void Disk::heal() {
  is_failed_ = false;
  is_full_ = false;
  used_percent_ = 0;
  hang_start_time_.reset();
  extra_latency_ = ingestion_delay_ = {};
  bytes_per_second_.reset();
  if (store_ != nullptr) store_->resume_blocked_io();
}

void Disk::restore_image(DiskImage image) {
  fail_store("the device was replaced");
  image_ = std::move(image);
}

void Disk::corrupt() {
  fail_store("checksum mismatch");
  image_.uuid.clear();
  Random& random = world_.get_random();
  if (random.draw_chance(0.3)) image_.cells = {};
  const double loss_probability = random.choose({0.0, 0.02, 0.3, 1.0});
  for (auto& [volume, log] : image_.logs) {
    std::erase_if(log.entries, [&](const auto&) { return random.draw_chance(loss_probability); });
    if (random.draw_chance(loss_probability)) log.metadata.clear();
  }
}

void Disk::alter_cell(VolumeId volume, const std::string& key, const CellValue& value) {
  has_altered_cell_ = true;
  const VolumeCells stored = *get_visible_cells().find_volume(volume);
  for (const auto& [generation, cells] : stored.generations) {
    store_->get_visible_cells().apply(StoreBatch{.space = {volume, generation},
                                                 .cells = make_cell_list({{key, value}}),
                                                 .header = stored.header,
                                                 .applied_index = stored.applied_index});
  }
}

void Disk::discard_unsynced_writes() {
  if (store_ != nullptr) store_->discard_unsynced_writes();
}

}  // namespace twinstore::sim
