#!/usr/bin/env python3
"""Four transactions of 16 KB with a minute to live are accepted as a flood begins on uplinks of 500 kbit/s. All must be saved (CO62, CO63).
--control  No flood.   big=7000  Another control: they are under half of a block.   Needs root, tc and nft."""
import sys
import stresslib
stresslib.isolate()
sys.argv[1:1] = "secs=72 life=60 fsize=300 fbatch=25 kinds=onset big=16000".split()
import mix
mix.main(mix.test)
