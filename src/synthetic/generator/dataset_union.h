#pragma once

// Writes the union of PGM datasets as one file: each component's elements, and each map of the `gridse` key, in the
// order of the datasets. The elements are kept in a temporary file, so memory does not grow with their number.

#include <filesystem>
#include <memory>
#include <string>

namespace gridse::synthetic {

class DatasetUnion {
 public:
  explicit DatasetUnion(std::filesystem::path path);
  ~DatasetUnion();

  // All datasets must have the same type and number of scenarios, and `attributes` before `data`.
  void add_dataset(std::string json);
  // A single dataset is written unchanged.
  void write_file();

 private:
  class Merger;

  std::filesystem::path path_;
  std::string last_dataset_;  // not yet merged
  std::unique_ptr<Merger> merger_;
};

}  // namespace gridse::synthetic
