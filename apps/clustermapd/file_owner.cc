#include "file_owner.h"

#include <grp.h>
#include <linux/securebits.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

namespace clustermap::server {

void switch_to_owner(const std::filesystem::path& path, RootAccess root_access) {
  struct stat status{};
  if (geteuid() != 0 || stat(path.c_str(), &status) != 0 || status.st_uid == 0) return;
  // A change of user clears the parent-death signal.
  int parent_death_signal = 0;
  prctl(PR_GET_PDEATHSIG, &parent_death_signal);
  if ((root_access == RootAccess::kKeep && prctl(PR_SET_SECUREBITS, SECBIT_NO_SETUID_FIXUP) != 0) ||
      setgroups(0, nullptr) != 0 || setgid(status.st_gid) != 0 || setuid(status.st_uid) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot become the owner of " + path.string());
  }
  prctl(PR_SET_PDEATHSIG, parent_death_signal);
}

}  // namespace clustermap::server
