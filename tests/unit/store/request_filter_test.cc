#include "store/request_filter.h"

#include "unit/store/test_store.h"

namespace clustermap::store {
namespace {

TEST(RequestFilterTest, KnowsEveryStoredKeyDuringAndAfterRebuilds) {
  const test::TemporaryDirectory directory;
  RocksTables tables(directory.get_path() / "store", RocksTables::Mode::kReadWrite);
  std::vector<std::string> keys;
  const auto write_key = [&] {
    // Keys arrive both before and after the position of a scan.
    keys.push_back(std::to_string(keys.size() * 7919 % 1000));
    WriteBatch batch;
    batch.mutations.push_back({Mutation::Kind::kPut, Table::kRequests, keys.back(), encode_number(1)});
    const std::array batches{std::make_shared<const WriteBatch>(std::move(batch))};
    tables.write_batches(batches);
    return batches;
  };
  while (keys.size() < 100) write_key();

  RequestFilter filter(/*rebuild_key_count=*/50);
  EXPECT_TRUE(filter.may_contain_key("absent"));
  while (keys.size() < 400) {
    filter.add_keys(write_key());
    filter.continue_rebuild(tables, 10);
    for (const std::string& key : keys) ASSERT_TRUE(filter.may_contain_key(key)) << key;
  }
  int false_positive_count = 0;
  for (int number = 0; number < 1000; ++number) {
    false_positive_count += filter.may_contain_key("absent-" + std::to_string(number)) ? 1 : 0;
  }
  EXPECT_LT(false_positive_count, 10);
}

}  // namespace
}  // namespace clustermap::store
