#pragma once

#include "base/record_reader.h"
#include "protocol/epoch_codec.h"

namespace clustermap::sandbox {

// Runs the native code that would process the writes of a command after their commit, to see whether it returns. It is
// confined like the executor. `writes` lead from `previous` to `records`.
class WriteCheck {
 public:
  // Reads no other record, so none can fail it.
  virtual void check_records(const Writes& writes) = 0;
  // Makes `records` the `previous` of the next check_change().
  virtual void index_map(const RecordReader& records) = 0;
  // Afterwards, `records` are the next `previous`.
  virtual void check_change(const Writes& writes, const RecordReader& previous, const RecordReader& records) = 0;
  // Runs the code of that check_change() on `previous`, to see whether it fails without the command too.
  virtual void check_baseline(const Writes& writes, const RecordReader& previous, const RecordReader& records) = 0;

 protected:
  ~WriteCheck() = default;
};

}  // namespace clustermap::sandbox
