#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace twinstore {

inline constexpr size_t kMaxNodesPerMachine = 32;

// The number of nodes for each of `machine_count` machines. Node ids follow from it, so it must never change.
size_t choose_node_count(size_t core_count, size_t disk_count, size_t machine_count);

// `index` counts from 0.
std::string format_machine_node_name(std::string_view machine, size_t index);

// The node to which a machine gives its disk `disk_index`. The runs differ by at most one disk.
inline size_t get_node_index(size_t disk_index, size_t disk_count, size_t node_count) {
  return disk_index * node_count / disk_count;
}

// `address` is valid. Fails if the port would exceed 65535.
Result<std::string> add_to_port(std::string_view address, size_t increment);

}  // namespace twinstore
