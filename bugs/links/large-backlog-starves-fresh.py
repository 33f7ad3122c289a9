#!/usr/bin/env python3
"""20 small fresh transactions a second, with 30 s to live, beside a backlog of 16 KB ones, on uplinks of 500 kbit/s. All accepted must be saved (CO62, CO63).
--control  No backlog.   Needs root, tc and nft."""
import sys
import stresslib
stresslib.isolate()
sys.argv[1:1] = "secs=55 until=55 life=30 flife=115 fbacklog=1 fsize=15900 fbatch=1 kinds=steady".split()
import mix
mix.main(mix.test)
