#pragma once

#include "base/evidence.h"
