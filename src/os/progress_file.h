#pragma once

#include "os/files.h"

namespace clustermap::os {

// A file outside the store that holds the store's identity, followed by a value of fixed size that shows how far the
// store has been synced. Methods throw std::system_error.
class ProgressFile {
 public:
  enum class Lifetime : uint8_t {
    kDurable,
    kUntilReboot,  // In a directory that other users can write to, so a file of theirs is refused.
  };
  struct Contents {
    std::string store_identity;
    std::string value;
  };
  static constexpr size_t kIdentityBytes = 24;

  ProgressFile(std::filesystem::path path, size_t value_bytes, Lifetime lifetime = Lifetime::kDurable)
      : path_(std::move(path)), value_bytes_(value_bytes), lifetime_(lifetime) {}

  const std::filesystem::path& get_path() const { return path_; }
  // Both fields are empty if the file is absent, unreadable or has a wrong size.
  Contents read_contents() const;
  // A kDurable file is synced on return.
  void write_contents(std::string_view store_identity, std::string_view value);

 private:
  std::shared_ptr<File> open_file(int flags) const;

  std::filesystem::path path_;
  size_t value_bytes_;
  Lifetime lifetime_;
  std::shared_ptr<File> output_;
};

}  // namespace clustermap::os
