#pragma once

#include <span>
#include <vector>

#include "common/ids.h"
#include "twinstore/wire/cluster.pb.h"

namespace twinstore {

// Which volumes were split off which. A split halves the share of a volume by the next bit of the quotient of
// a key's hash and the keyspace's initial volume count: the child takes the keys in which it is set. After
// every volume has had N splits, a key's volume is therefore its hash modulo 2^N times that count.
//
// Every method accepts any id. One that no split concerns is a root without children.
class SplitTree {
 public:
  // Add the children in ascending order, which is that of their splits.
  void add_child(VolumeId child, const wire::VolumeOrigin& origin);

  [[nodiscard]] size_t get_child_count() const { return child_count_; }
  // Of the latest split; 0 if there is none. A message with this as its required revision is handled only
  // under a map that has all these splits.
  [[nodiscard]] Revision get_revision() const { return revision_; }

  // 0 for a root.
  [[nodiscard]] VolumeId get_parent(VolumeId volume) const { return get_node(volume).parent; }
  // The initial volume that `volume` is, or descends from.
  [[nodiscard]] VolumeId get_root(VolumeId volume) const;
  // Ascending.
  [[nodiscard]] std::span<const VolumeId> get_children(VolumeId volume) const {
    return get_node(volume).children;
  }
  // How many splits have halved the volume's share, except those whose child is above `last_volume`.
  [[nodiscard]] uint32_t get_split_count(VolumeId volume, VolumeId last_volume = UINT32_MAX) const;
  // See wire::KeyShare.
  [[nodiscard]] uint32_t get_bits(VolumeId volume) const { return get_node(volume).bits; }
  // `root` or the descendant whose share has the keys with `quotient`.
  [[nodiscard]] VolumeId find_leaf(VolumeId root, uint64_t quotient) const;
  // Whether `volume` is `ancestor`, or descends from a child that was split off it after its `epoch`.
  [[nodiscard]] bool has_inherited_epoch(VolumeId volume, VolumeId ancestor, Epoch epoch) const;

 private:
  struct Node {
    VolumeId parent = 0;
    // As in wire::VolumeOrigin.
    Epoch first_epoch = 0;
    // When it was created.
    uint32_t first_split_count = 0;
    uint32_t bits = 0;
    std::vector<VolumeId> children;
  };

  [[nodiscard]] const Node& get_node(VolumeId volume) const {
    static const Node kUnsplit{};
    return volume < nodes_.size() ? nodes_[volume] : kUnsplit;
  }

  // By id.
  std::vector<Node> nodes_;
  size_t child_count_ = 0;
  Revision revision_ = 0;
};

}  // namespace twinstore
