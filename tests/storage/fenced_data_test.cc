// Opens real directories under the node's identity check.

#include <gmock/gmock.h>

#include "cluster/disk_history.h"
#include "node/disk_identity_check.h"
#include "tests/storage/store_fixture.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;

class FencedDataTest : public StoreFixture {
 protected:
  void SetUp() override {
    restart_process();
    append_entries(1, 1, 1);
    row_.set_id(1);
    row_.set_node(1);
    row_.set_uuid(disk_.uuid);
    row_.add_fenced_uuids(disk_.uuid);
    stop_process();
  }

  void damage_manifest() const { flip_bit(get_disk_path("manifest"), 30); }

  void remove_files(const std::function<bool(const std::string&)>& is_removed) const {
    for (const fs::directory_entry& entry : fs::directory_iterator(get_disk_path(""))) {
      if (is_removed(entry.path().filename())) fs::remove_all(entry.path());
    }
  }

  // Returns the error's message, or "" if the disk opens. Closes it again.
  std::string open_with_check() {
    wire::MapUpdate update;
    update.mutable_settings()->set_cluster_id("test");
    update.add_nodes()->set_id(1);
    *update.add_disks() = row_;
    update.set_revision(1);
    ClusterMap map;
    EXPECT_TRUE(map.apply(update));
    stop_process();
    set_faults({});
    const auto opened = wait_for_value<Result<OpenedDisk>>([&](auto done) {
      opener_->open_disk({.label = {"test", 1}, .check_identity = DiskIdentityCheck(map, 1)}, done);
    });
    return opened ? "" : opened.error().message;
  }

  const std::string fenced_message_ = make_fenced_disk_error().message;
  wire::DiskInfo row_;
};

TEST_F(FencedDataTest, DamagedManifestIsRefusedAlsoAfterAReplacementWasRegistered) {
  damage_manifest();
  EXPECT_EQ(open_with_check(), fenced_message_);
  row_.set_uuid("replacement");
  EXPECT_EQ(open_with_check(), fenced_message_);
}

TEST_F(FencedDataTest, DamagedManifestOfFormat3IsRefused) {
  remove_files([](const std::string& name) { return name.starts_with("uuid-"); });
  damage_manifest();
  EXPECT_EQ(open_with_check(), fenced_message_);
}

TEST_F(FencedDataTest, RenewedUuidIsFencedUnlessItWasRegistered) {
  damage_manifest();
  restart_process();
  const std::string renewed_uuid = disk_.uuid;
  EXPECT_TRUE(is_data_fenced(row_, disk_.recorded_uuids));
  EXPECT_EQ(open_with_check(), fenced_message_);

  row_.set_uuid(renewed_uuid);
  stop_process();
  damage_manifest();
  EXPECT_EQ(open_with_check(), "");
}

TEST_F(FencedDataTest, DirectoryWithoutDataIsFormattedAndOpensAgain) {
  remove_files(
      [](const std::string& name) { return name == "manifest" || name == "log" || name == "cells"; });
  EXPECT_EQ(open_with_check(), "");
  EXPECT_EQ(open_with_check(), "");
}

}  // namespace
}  // namespace twinstore
