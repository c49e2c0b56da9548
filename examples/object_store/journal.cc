#include "journal.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <fstream>

namespace object_store {
namespace {

void sync_directory(const std::filesystem::path& directory) {
  const int descriptor = open(directory.c_str(), O_RDONLY);
  const int error = descriptor < 0 || fsync(descriptor) != 0 ? errno : 0;
  close(descriptor);
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot sync " + directory.string());
}

}  // namespace

Journal::Journal(const std::filesystem::path& directory) {
  const std::filesystem::path file = directory / "journal";
  std::filesystem::create_directories(directory);
  descriptor_ = open(file.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600);
  if (descriptor_ < 0 || flock(descriptor_, LOCK_EX | LOCK_NB) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot open " + file.string());
  }
  sync_directory(directory);
  sync_directory(directory / "..");
  // A crash may have left a last line without its newline, which was never acknowledged.
  std::ifstream input(file);
  size_t valid_size = 0;
  for (std::string line; std::getline(input, line) && !input.eof(); valid_size += line.size() + 1) {
    document_.merge_patch(Json::parse(line));
  }
  if (!input.eof() || input.bad()) {
    throw std::runtime_error("cannot read " + file.string() + " after byte " + std::to_string(valid_size));
  }
  std::filesystem::resize_file(file, valid_size);
}

Journal::~Journal() { close(descriptor_); }

void Journal::apply_patch(const Json& patch) {
  const std::string line = patch.dump() + '\n';
  if (write(descriptor_, line.data(), line.size()) != std::ssize(line) || fdatasync(descriptor_) != 0) {
    std::perror("cannot write the journal");
    std::_Exit(1);
  }
  document_.merge_patch(patch);
}

}  // namespace object_store
