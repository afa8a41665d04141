# The main job at 0.7
