# L1080: a photo's caption was erased unseen

A model that had written none of the code found this in a browser. Showing a photo, or confirming that a file was saved, started the timer of the whole message. On a phone the photo can fill the view, and a
caption of 41 lines below it disappeared after 10 s without having been on the screen.

The page now tracks a caption like any text, and starts the file's timer once both were shown. The test is "the timer of a photo waits until its whole caption was shown".
