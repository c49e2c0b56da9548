#pragma once

#include <filesystem>

#include "network.h"

namespace object_store {

// Stands in for a storage engine: one JSON document, stored as a log of merge patches (RFC 7386). Not thread-safe.
class Journal {
 public:
  // Creates or replays the log in `directory`, and locks it against other processes. Throws if it cannot read all
  // of the log.
  explicit Journal(const std::filesystem::path& directory);
  Journal(const Journal&) = delete;
  ~Journal();

  const Json& get_document() const { return document_; }
  // Atomic and durable. A null in `patch` deletes a member. Ends the process if the disk fails.
  void apply_patch(const Json& patch);

 private:
  int descriptor_;
  Json document_ = Json::object();
};

}  // namespace object_store
