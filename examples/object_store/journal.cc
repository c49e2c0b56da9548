#include "journal.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <fstream>

namespace object_store {

Journal::Journal(const std::filesystem::path& directory) {
  const std::filesystem::path file = directory / "journal";
  std::filesystem::create_directories(directory);
  descriptor_ = open(file.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600);
  if (descriptor_ < 0 || flock(descriptor_, LOCK_EX | LOCK_NB) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot open " + file.string());
  }
  const int directory_descriptor = open(directory.c_str(), O_RDONLY);
  fsync(directory_descriptor);
  close(directory_descriptor);
  // A crash may have left a last line without its newline, which was never acknowledged.
  std::ifstream input(file);
  size_t valid_size = 0;
  for (std::string line; std::getline(input, line) && !input.eof(); valid_size += line.size() + 1) {
    document_.merge_patch(Json::parse(line));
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
