# Building the vouch
