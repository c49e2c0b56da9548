#include "store/database.h"

#include <fmt/format.h>

#include <boost/endian/conversion.hpp>

namespace clustermap::store {

std::string encode_number(uint64_t number) {
  std::string bytes(kNumberBytes, '\0');
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(bytes.data()), number);
  return bytes;
}

uint64_t decode_number(std::string_view bytes) {
  if (bytes.size() < kNumberBytes) {
    throw CorruptionError(fmt::format("a stored number has {} bytes, expected {}", bytes.size(), kNumberBytes));
  }
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(bytes.data()));
}

}  // namespace clustermap::store
