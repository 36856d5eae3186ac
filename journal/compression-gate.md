# What compression costs pythia-1b, in paired emulations
