#pragma once

#include "protocol/release.h"
