# What the fixes of release 0.3.0 cost
