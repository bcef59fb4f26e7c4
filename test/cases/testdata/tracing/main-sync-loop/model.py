import os,sys,threading,time
def save(n):
    f = os.open("data/"+n, os.O_WRONLY); os.write(f, b"new"); os.fsync(f); os.close(f)
v=sys.argv[1]
if v=="loop":
    save("b"); t=threading.Thread(target=save,args="a"); t.start(); l=os.open("log",os.O_WRONLY|os.O_CREAT)
    while t.is_alive(): os.write(l,b"x"); os.fsync(l)
    print("saved")
if v=="worker":
    def w(): time.sleep(.3); save("a"); print("saved",flush=True)
    t=threading.Thread(target=w); t.start(); save("b"); t.join()
