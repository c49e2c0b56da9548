#pragma once

#include "records/shared_store.h"

namespace clustermap::test {

// Maps the writer's current generation, as another process does.
inline StoreReader open_reader(const StoreWriter& writer, SectionMask sections = kPublishedSections,
                               StoreReader::Options options = {}) {
  return *StoreReader::open_generation(writer.get_generation()->get_descriptors(sections), sections, options);
}

}  // namespace clustermap::test
