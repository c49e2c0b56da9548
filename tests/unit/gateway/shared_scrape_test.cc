#include "gateway/health/shared_scrape.h"

#include <gtest/gtest.h>

#include <deque>

namespace clustermap::gateway {
namespace {

TEST(SharedScrape, RequestsDuringACollectionShareTheNextOne) {
  std::deque<std::function<void(Response)>> collections;
  std::map<std::string, int> counts_by_body;
  SharedScrape scrape;
  const auto send_request = [&] {
    const auto exchange = std::make_shared<Exchange>();
    exchange->send_response = [&](const Response& response) { ++counts_by_body[response.body]; };
    scrape.add_request(exchange, [&](auto on_done) { collections.push_back(std::move(on_done)); });
  };
  for (int index = 0; index < 100; ++index) send_request();
  ASSERT_EQ(collections.size(), 1);
  collections[0]({.body = "first"});
  ASSERT_EQ(collections.size(), 2);
  collections[1]({.body = "second"});
  EXPECT_EQ(counts_by_body, (std::map<std::string, int>{{"first", 1}, {"second", 99}}));
  EXPECT_EQ(collections.size(), 2);
  send_request();
  EXPECT_EQ(collections.size(), 3);
}

}  // namespace
}  // namespace clustermap::gateway
