#include "cluster/split_tree.h"

#include <algorithm>

#include "common/check.h"

namespace twinstore {

void SplitTree::add_child(VolumeId child, const wire::VolumeOrigin& origin) {
  const VolumeId parent = origin.parent();
  TWINSTORE_CHECK(parent != 0 && parent < child && child >= nodes_.size());
  const uint32_t split_count = get_split_count(parent);
  nodes_.resize(child + 1);
  nodes_[child] = {.parent = parent,
                   .first_epoch = origin.epoch(),
                   .first_split_count = split_count + 1,
                   .bits = nodes_[parent].bits | (1U << split_count)};
  nodes_[parent].children.push_back(child);
  ++child_count_;
  revision_ = std::max(revision_, origin.revision());
}

VolumeId SplitTree::get_root(VolumeId volume) const {
  while (get_parent(volume) != 0) volume = get_parent(volume);
  return volume;
}

uint32_t SplitTree::get_split_count(VolumeId volume, VolumeId last_volume) const {
  const Node& node = get_node(volume);
  return node.first_split_count +
         (std::ranges::upper_bound(node.children, last_volume) - node.children.begin());
}

VolumeId SplitTree::find_leaf(VolumeId root, uint64_t quotient) const {
  VolumeId volume = root;
  for (std::span<const VolumeId> children = get_children(root); !children.empty(); quotient >>= 1) {
    if (quotient % 2 == 1) volume = children.front();
    children = quotient % 2 == 1 ? get_children(volume) : children.subspan(1);
  }
  return volume;
}

bool SplitTree::has_inherited_epoch(VolumeId volume, VolumeId ancestor, Epoch epoch) const {
  while (volume != ancestor && epoch < get_node(volume).first_epoch) volume = get_parent(volume);
  return volume == ancestor;
}

}  // namespace twinstore
