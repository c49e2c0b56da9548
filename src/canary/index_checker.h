#pragma once

#include "client/index/map_indexes.h"

namespace clustermap::canary {

// Decodes and indexes epochs with the code of a subscriber, to see whether it returns. It stores the indexes apart from
// the records, so it reads those in the replica's memory and copies none. The replica has itself run the code that
// stores and hashes them.
class IndexChecker {
 public:
  explicit IndexChecker(const RecordReader& records, const client::RecordFilter& is_skipped = {})
      : sources_(client::build_indexes(indexes_, {records, kPublishedSections, is_skipped})) {}

  // `delta` leads from `previous`, the records that were checked last, to `records`.
  void check_delta(const Delta& delta, const RecordReader& previous, const RecordReader& records) {
    const RecordSet previous_indexes = indexes_;
    sources_ = client::update_indexes(indexes_, {records, kPublishedSections, {}}, delta,
                                      {previous, previous_indexes, sources_});
  }

  const RecordSet& get_indexes() const { return indexes_; }

 private:
  RecordSet indexes_;
  client::IndexSources sources_;
};

}  // namespace clustermap::canary
